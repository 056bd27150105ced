use std::{fmt, path::Path};

use crate::key_file::{KeyError, KeyKind, format_fingerprint};

const CLUSTER_KEY: KeyKind = KeyKind { name: "cluster key", prefix: "mergemesh-cluster-key-" };

/// The 256-bit secret that every node of a cluster holds.
#[derive(Clone)]
pub struct ClusterKey([u8; 32]);

impl ClusterKey {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Returns the file's first key, which is the one in use.
    pub fn read_file(path: &Path) -> Result<Self, KeyError> {
        Ok(Self::read_all(path)?.swap_remove(0))
    }

    /// Returns at least one key. A file has several during a rotation.
    pub fn read_all(path: &Path) -> Result<Vec<Self>, KeyError> {
        Ok(CLUSTER_KEY.read_keys(path)?.into_iter().map(Self).collect())
    }

    pub fn write_file(&self, path: &Path) -> Result<(), KeyError> {
        CLUSTER_KEY.write_key(path, self.0)
    }

    /// Returns the 12 hex digits that name the key in messages, settings and metrics. They are not secret.
    pub fn compute_fingerprint(&self) -> String {
        format_fingerprint(self.derive_key("mergemesh fleet id v1"))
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
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    const KEY_PREFIX: &str = CLUSTER_KEY.prefix;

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
            assert!(matches!(ClusterKey::read_file(&path), Err(KeyError::Malformed(..))));
        }
    }
}
