use std::{
    fmt,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

const KEY_PREFIX: &str = "mergemesh-cluster-key-";
const FINGERPRINT_LENGTH: usize = 12;

/// Bounds the read when the path names a large file by mistake.
const MAX_KEY_FILE_SIZE: u64 = 4096;

/// The 256-bit secret that every node of a cluster holds.
#[derive(Clone)]
pub struct ClusterKey([u8; 32]);

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read cluster key file {0:?}: {1}")]
    Read(PathBuf, io::Error),
    #[error("cannot write cluster key file {0:?}: {1}")]
    Write(PathBuf, io::Error),
    #[error("cluster key file {0:?} already exists and was not overwritten")]
    AlreadyExists(PathBuf),
    #[error(
        "{0:?} is not a cluster key file: expected UTF-8 text with {KEY_PREFIX} and 64 hex \
         characters, as `mergemesh keygen` writes it"
    )]
    Malformed(PathBuf),
}

impl ClusterKey {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Reads a key file, ignoring a byte order mark and surrounding whitespace.
    pub fn read_file(path: &Path) -> Result<Self, KeyError> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_KEY_FILE_SIZE).read_to_end(&mut bytes))
            .map_err(|error| KeyError::Read(path.into(), error))?;
        String::from_utf8_lossy(&bytes)
            .trim_start_matches('\u{feff}')
            .trim()
            .strip_prefix(KEY_PREFIX)
            .and_then(|hex| blake3::Hash::from_hex(hex).ok())
            .map(|key| Self(key.into()))
            .ok_or_else(|| KeyError::Malformed(path.into()))
    }

    /// Creates the key file atomically and durably with mode 0600. Fails if `path` exists.
    pub fn write_file(&self, path: &Path) -> Result<(), KeyError> {
        let write = || -> io::Result<()> {
            let path = std::path::absolute(path)?;
            let directory = path.parent().unwrap_or(&path);
            fs::create_dir_all(directory)?;
            // `tempfile` creates files with mode 0600.
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            writeln!(file, "{KEY_PREFIX}{}", blake3::Hash::from(self.0))?;
            file.as_file().sync_all()?;
            file.persist_noclobber(&path)?;
            File::open(directory)?.sync_all()
        };
        write().map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists if path.exists() => KeyError::AlreadyExists(path.into()),
            _ => KeyError::Write(path.into(), error),
        })
    }

    /// Returns the 12 hex digits that name the key in messages, settings and metrics. They are not secret.
    pub fn compute_fingerprint(&self) -> String {
        let hash = blake3::Hash::from(self.derive_key("mergemesh fleet id v1"));
        hash.to_hex()[..FINGERPRINT_LENGTH].to_owned()
    }

    /// Derives an independent key for the purpose that `context` names.
    pub fn derive_key(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, &self.0)
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterKey(redacted)")
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn writes_a_private_file_and_never_overwrites_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys/cluster.key");
        let key = ClusterKey::generate();
        key.write_file(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let result = ClusterKey::generate().write_file(&path);
        assert!(matches!(result, Err(KeyError::AlreadyExists(_))), "{result:?}");
        assert_eq!(ClusterKey::read_file(&path).unwrap().0, key.0);
    }

    #[test]
    fn reads_files_as_editors_save_them_and_rejects_other_content() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster.key");
        let text = format!("{KEY_PREFIX}{}", "07".repeat(32));
        for content in [text.clone(), format!("{text}\n\n"), format!("\u{feff}{text}\r\n")] {
            fs::write(&path, content).unwrap();
            assert_eq!(ClusterKey::read_file(&path).unwrap().0, [7; 32]);
        }
        for content in ["", &text[..text.len() - 2], &text[KEY_PREFIX.len()..]] {
            fs::write(&path, content).unwrap();
            assert!(matches!(ClusterKey::read_file(&path), Err(KeyError::Malformed(_))));
        }
    }
}
