//! The file `key-fingerprints`, which keeps a directory from bringing its records into a fleet with
//! another cluster key. It lists the fingerprint of every key that the directory has had, in order.

use std::io;

use super::DataDirectory;
use crate::is_disk_full;

pub(crate) const FILE_NAME: &str = "key-fingerprints";

impl DataDirectory {
    /// Records the first of `node_fingerprints`, which are those of the node's keys. Fails if the directory
    /// `has_fleet_data` and was last used with none of them, unless that key has `previous_fingerprint`
    /// and the directory never had the new one.
    pub fn bind_cluster_key(
        &self,
        node_fingerprints: &[impl AsRef<str>],
        previous_fingerprint: Option<&str>,
        has_fleet_data: bool,
    ) -> io::Result<()> {
        let fingerprint = node_fingerprints[0].as_ref();
        let bytes = self.read_checked_file(FILE_NAME)?.unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let mut fingerprints = Vec::from_iter(text.lines());
        let is_key_change = match fingerprints.last() {
            Some(&last) if last == fingerprint => return Ok(()),
            Some(&last) if node_fingerprints.iter().any(|it| it.as_ref() == last) => true,
            Some(&last) if has_fleet_data => {
                if fingerprints.contains(&fingerprint) {
                    return Err(io::Error::other(format!(
                        "it has been used with the cluster key {last} since it last had this \
                         node's key {fingerprint}, as in a test of a backup, and the writes since \
                         then would change this fleet; use an empty directory"
                    )));
                } else if previous_fingerprint != Some(last) {
                    return Err(io::Error::other(format!(
                        "it was last used with the cluster key {last}, but --cluster-key-file has \
                         the key {fingerprint}. If it is from another fleet or from a test of a \
                         backup, its writes would change this fleet for good; use an empty \
                         directory. Only if this fleet has replaced its key, as in a rotation while this \
                         node was down, pass \
                         --previous-key-fingerprint {last}"
                    )));
                }
                true
            }
            _ => false,
        };
        fingerprints.retain(|_| is_key_change);
        fingerprints.push(fingerprint);
        match self.write_checked_file(FILE_NAME, fingerprints.join("\n").as_bytes()) {
            // A node with a full disk must start, since it still applies retractions.
            Err(error) if is_disk_full(&error) && bytes.is_empty() => {
                tracing::warn!(%error, "cannot record the cluster key's fingerprint");
                Ok(())
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_the_named_previous_key_and_never_an_earlier_key_again() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        let bind_key = |key, previous_key| {
            directory
                .bind_cluster_key(&[key], previous_key, true)
                .map_err(|error| error.to_string())
        };
        bind_key("a", None).unwrap();
        for previous_key in [None, Some("c")] {
            let error = bind_key("b", previous_key).unwrap_err();
            assert!(error.contains("--previous-key-fingerprint a"), "{error}");
        }
        bind_key("a", None).unwrap();
        bind_key("b", Some("a")).unwrap();
        bind_key("b", Some("a")).unwrap();
        bind_key("b", None).unwrap();
        assert!(bind_key("a", Some("b")).unwrap_err().contains("since it last had"));
    }

    #[test]
    fn follows_a_rotation_and_its_reversal_only_while_the_last_key_is_listed() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        let is_accepted = |keys: &[&str]| directory.bind_cluster_key(keys, None, true).is_ok();
        assert!(is_accepted(&["a", "b"]) && !is_accepted(&["b"]) && !is_accepted(&["b", "c"]));
        assert!(is_accepted(&["b", "a"]) && is_accepted(&["a", "b"]) && is_accepted(&["b", "a"]));
        assert!(is_accepted(&["b"]) && !is_accepted(&["a"]));
    }

    #[test]
    fn a_directory_without_fleet_data_takes_any_key() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        for key in ["a", "b", "a"] {
            directory.bind_cluster_key(&[key], None, false).unwrap();
        }
        assert!(directory.bind_cluster_key(&["b"], None, true).is_err());
    }
}
