//! Key files. Each line is one 256-bit key: a prefix that names its kind, and 64 hex digits.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

const FINGERPRINT_LENGTH: usize = 12;

/// Bounds the read when the path names a large file by mistake.
const MAX_KEY_FILE_SIZE: u64 = 4096;

#[derive(Clone, Copy, Debug)]
pub struct KeyKind {
    pub(crate) name: &'static str,
    pub(crate) prefix: &'static str,
}

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read {name} file {1:?}: {2}", name = .0.name)]
    Read(KeyKind, PathBuf, io::Error),
    #[error("cannot write {name} file {1:?}: {2}", name = .0.name)]
    Write(KeyKind, PathBuf, io::Error),
    #[error("key file {0:?} already exists and was not overwritten")]
    AlreadyExists(PathBuf),
    #[error(
        "{1:?} is not a {name} file: expected at most {MAX_KEY_FILE_SIZE} bytes of UTF-8 text, each \
         line with {prefix} and 64 hex characters, as `mergemesh keygen` writes it",
        name = .0.name, prefix = .0.prefix
    )]
    Malformed(KeyKind, PathBuf),
}

pub(crate) fn format_fingerprint(hash: [u8; 32]) -> String {
    blake3::Hash::from(hash).to_hex()[..FINGERPRINT_LENGTH].to_owned()
}

impl KeyKind {
    /// Returns the distinct keys in order, at least one. Ignores byte order marks and whitespace.
    pub(crate) fn read_keys(self, path: &Path) -> Result<Vec<[u8; 32]>, KeyError> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_KEY_FILE_SIZE + 1).read_to_end(&mut bytes))
            .map_err(|error| KeyError::Read(self, path.into(), error))?;
        let create_error = || KeyError::Malformed(self, path.into());
        let mut keys = Vec::new();
        for word in String::from_utf8_lossy(&bytes).replace('\u{feff}', " ").split_whitespace() {
            let key = word.strip_prefix(self.prefix).and_then(|it| blake3::Hash::from_hex(it).ok());
            let key = key.ok_or_else(create_error)?.into();
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
        if keys.is_empty() || bytes.len() as u64 > MAX_KEY_FILE_SIZE {
            return Err(create_error());
        }
        Ok(keys)
    }

    /// Creates the key file atomically and durably with mode 0600. Fails if `path` exists.
    pub(crate) fn write_key(self, path: &Path, key: [u8; 32]) -> Result<(), KeyError> {
        let write = || -> io::Result<()> {
            let path = std::path::absolute(path)?;
            let directory = path.parent().unwrap_or(&path);
            fs::create_dir_all(directory)?;
            // `tempfile` creates files with mode 0600.
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            writeln!(file, "{}{}", self.prefix, blake3::Hash::from(key))?;
            file.as_file().sync_all()?;
            file.persist_noclobber(&path)?;
            File::open(directory)?.sync_all()
        };
        write().map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists if path.exists() => KeyError::AlreadyExists(path.into()),
            _ => KeyError::Write(self, path.into(), error),
        })
    }
}
