//! The cluster keys that a directory has had, which keep it from bringing its records into a fleet
//! with another key.
//!
//! The file `key-fingerprints` lists them in order, and `key-rotations` the changes that were
//! rotations. Any other change may have started a test of a copy, and so is never undone.

use std::{collections::BTreeSet, io, path::Path};

use serde::{Deserialize, Serialize};

use super::{DataDirectory, read_checked_path};
use crate::{Purpose, Reserve, is_disk_full};

pub(crate) const FILE_NAME: &str = "key-fingerprints";
pub(crate) const ROTATIONS_FILE_NAME: &str = "key-rotations";

/// The cluster keys of a data directory or of a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHistory {
    /// The current key's is the last.
    pub fingerprints: Vec<String>,
    /// The sorted fingerprints of the two keys of each rotation.
    rotations: BTreeSet<[String; 2]>,
}

/// Why the records that were written under the key `last` must not meet those of another key.
#[derive(Debug, PartialEq, Eq)]
pub enum KeyConflict {
    /// The history has left the other key without a rotation.
    EarlierKey { last: String },
    /// `--previous-key-fingerprint` does not name `last`.
    UnconfirmedChange { last: String },
}

fn read_lines(path: &Path) -> io::Result<Vec<String>> {
    let bytes = read_checked_path(path)?.unwrap_or_default();
    Ok(String::from_utf8_lossy(&bytes).lines().map(Into::into).collect())
}

impl KeyHistory {
    /// Returns a history without a rotation.
    pub fn from_fingerprints(fingerprints: Vec<String>) -> Self {
        Self { fingerprints, rotations: BTreeSet::new() }
    }

    pub(crate) fn read_directory(path: &Path) -> io::Result<Self> {
        let fingerprints = read_lines(&path.join(FILE_NAME))?;
        let mut history = Self::from_fingerprints(fingerprints.clone());
        for line in read_lines(&path.join(ROTATIONS_FILE_NAME))? {
            line.split_once(' ').inspect(|(first, second)| history.add_rotation(first, second));
        }
        // Release 3e43869e lists no rotations. It returns to an earlier key only in one.
        for (index, pair) in fingerprints.windows(2).enumerate() {
            if fingerprints[..index].contains(&pair[1]) {
                history.add_rotation(&pair[0], &pair[1]);
            }
        }
        Ok(history)
    }

    /// The rotations come first, so that an interruption leaves no rotation that looks like a test.
    pub(crate) fn write_directory(&self, directory: &DataDirectory) -> io::Result<()> {
        if !self.rotations.is_empty() {
            let lines = Vec::from_iter(self.rotations.iter().map(|pair| pair.join(" ")));
            directory.write_checked_file(ROTATIONS_FILE_NAME, lines.join("\n").as_bytes())?;
        }
        directory.write_checked_file(FILE_NAME, self.fingerprints.join("\n").as_bytes())
    }

    fn add_rotation(&mut self, first: &str, second: &str) {
        self.rotations.insert([first.min(second), first.max(second)].map(Into::into));
    }

    /// Returns whether the keys are equal, or rotations lead from one to the other.
    fn are_connected(&self, first: &str, second: &str) -> bool {
        let (mut visited, mut pending) = (BTreeSet::from([first]), vec![first]);
        while let Some(key) = pending.pop() {
            let pairs = self.rotations.iter().filter(|pair| pair.iter().any(|it| it == key));
            pending.extend(pairs.flatten().map(String::as_str).filter(|it| visited.insert(it)));
        }
        visited.contains(second)
    }

    /// Checks a change from the key `last` to that of `fingerprint`, which is not a rotation.
    fn check_change(
        &self,
        last: &str,
        fingerprint: &str,
        previous_fingerprint: Option<&str>,
    ) -> Result<(), KeyConflict> {
        let is_earlier_key = self.fingerprints.iter().any(|it| self.are_connected(it, fingerprint));
        if is_earlier_key && !self.are_connected(last, fingerprint) {
            Err(KeyConflict::EarlierKey { last: last.into() })
        } else if previous_fingerprint != Some(last) {
            Err(KeyConflict::UnconfirmedChange { last: last.into() })
        } else {
            Ok(())
        }
    }

    /// Returns the history of a backup after it has taken the records of a directory with `source`.
    /// It applies the rule of a start, unless rotations connect the two current keys.
    pub fn unite_histories(
        &self,
        source: &Self,
        previous_fingerprint: Option<&str>,
    ) -> Result<Self, KeyConflict> {
        let mut united = self.clone();
        united.rotations.extend(source.rotations.iter().cloned());
        if let Some((last, fingerprint)) = self.fingerprints.last().zip(source.fingerprints.last())
            && !united.are_connected(last, fingerprint)
        {
            united.check_change(last, fingerprint, previous_fingerprint)?;
        }
        for fingerprint in &source.fingerprints {
            united.fingerprints.retain(|other| other != fingerprint);
            united.fingerprints.push(fingerprint.clone());
        }
        Ok(united)
    }
}

fn describe_conflict(conflict: KeyConflict, fingerprint: &str) -> io::Error {
    io::Error::other(match conflict {
        KeyConflict::EarlierKey { last } => format!(
            "it has been used with the cluster key {last} since it last had this node's key \
             {fingerprint}, as in a test of a backup, and the writes since then would change this \
             fleet; use an empty directory"
        ),
        KeyConflict::UnconfirmedChange { last } => format!(
            "it was last used with the cluster key {last}, but --cluster-key-file has the key \
             {fingerprint}. If it is from another fleet or from a test of a backup, its writes \
             would change this fleet for good; use an empty directory. Only if this fleet has \
             replaced its key, as in a rotation while this node was down, pass \
             --previous-key-fingerprint {last}"
        ),
    })
}

/// Covers the blocks of both files.
const RESERVED_SIZE: u64 = 16 << 10;

impl DataDirectory {
    /// Records the first of `node_fingerprints`, which are those of the node's keys. Fails if the directory
    /// `has_fleet_data` and was last used with none of them, unless that key has `previous_fingerprint`
    /// and the directory has not left the new one without a rotation.
    pub fn bind_cluster_key(
        &self,
        reserve: &Reserve,
        node_fingerprints: &[impl AsRef<str>],
        previous_fingerprint: Option<&str>,
        has_fleet_data: bool,
    ) -> io::Result<()> {
        let fingerprint = node_fingerprints[0].as_ref();
        let mut history = KeyHistory::read_directory(&self.path)?;
        let mut may_be_test = false;
        match history.fingerprints.last().cloned() {
            Some(last) if last == fingerprint => return Ok(()),
            Some(last) if node_fingerprints.iter().any(|it| it.as_ref() == last) => {
                history.add_rotation(&last, fingerprint);
            }
            Some(last) if has_fleet_data => {
                let result = history.check_change(&last, fingerprint, previous_fingerprint);
                result.map_err(|conflict| describe_conflict(conflict, fingerprint))?;
                may_be_test = true;
            }
            Some(_) => {
                history.fingerprints.clear();
                may_be_test = true;
            }
            None => {}
        }
        history.fingerprints.push(fingerprint.into());
        let write_files = || history.write_directory(self);
        match reserve.allocate_space(Purpose::Removal, RESERVED_SIZE, write_files) {
            // A node must start even without its reserve, since it still serves retractions.
            Err(error) if is_disk_full(&error) && !may_be_test => {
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

    struct TestDirectory {
        directory: DataDirectory,
        reserve: Reserve,
        _root: tempfile::TempDir,
    }

    impl TestDirectory {
        /// Starts with each space-separated list of `key_files` in turn.
        fn create(key_files: &[&str]) -> Self {
            let root = tempfile::tempdir().unwrap();
            let directory = DataDirectory::open(root.path()).unwrap();
            let reserve = Reserve::open(&directory.get_path("reserve")).unwrap();
            let created = Self { directory, reserve, _root: root };
            key_files.iter().for_each(|keys| created.bind_keys(keys, None).unwrap());
            created
        }

        fn bind_keys(&self, keys: &str, previous_key: Option<&str>) -> Result<(), String> {
            let keys = Vec::from_iter(keys.split(' '));
            let result = self.directory.bind_cluster_key(&self.reserve, &keys, previous_key, true);
            result.map_err(|error| error.to_string())
        }

        fn read_history(&self) -> KeyHistory {
            KeyHistory::read_directory(&self.directory.path).unwrap()
        }
    }

    #[test]
    fn accepts_only_the_named_previous_key_and_never_an_earlier_key_again() {
        let directory = TestDirectory::create(&["a"]);
        for previous_key in [None, Some("c")] {
            let error = directory.bind_keys("b", previous_key).unwrap_err();
            assert!(error.contains("--previous-key-fingerprint a"), "{error}");
        }
        directory.bind_keys("a", None).unwrap();
        directory.bind_keys("b", Some("a")).unwrap();
        directory.bind_keys("b", Some("a")).unwrap();
        directory.bind_keys("b", None).unwrap();
        assert!(directory.bind_keys("a", Some("b")).unwrap_err().contains("since it last had"));
        directory.bind_keys("c b", None).unwrap();
        assert!(directory.bind_keys("a", Some("c")).unwrap_err().contains("since it last had"));
    }

    #[test]
    fn follows_a_rotation_and_its_reversal_only_while_the_last_key_is_listed() {
        let directory = TestDirectory::create(&[]);
        let is_accepted = |keys| directory.bind_keys(keys, None).is_ok();
        assert!(is_accepted("a b") && !is_accepted("b") && !is_accepted("b c"));
        assert!(is_accepted("b a") && is_accepted("a b") && is_accepted("b a"));
        assert!(is_accepted("b") && !is_accepted("a"));
    }

    #[test]
    fn takes_a_key_from_before_a_rotation_if_the_last_key_is_named() {
        let directory = TestDirectory::create(&["a", "b a"]);
        let error = directory.bind_keys("a", None).unwrap_err();
        assert!(error.contains("--previous-key-fingerprint b"), "{error}");
        directory.bind_keys("a", Some("b")).unwrap();
        directory.bind_keys("b", Some("a")).unwrap();
    }

    #[test]
    fn infers_the_rotations_of_the_previous_release_only_from_a_return_to_a_key() {
        for (text, is_accepted) in [("b\na", false), ("a\nb\na", true)] {
            let directory = TestDirectory::create(&[]);
            directory.directory.write_checked_file(FILE_NAME, text.as_bytes()).unwrap();
            assert_eq!(directory.bind_keys("b", Some("a")).is_ok(), is_accepted, "{text}");
        }
    }

    #[test]
    fn a_backup_follows_rotations_and_takes_another_change_only_if_it_is_confirmed() {
        let original = TestDirectory::create(&["a"]).read_history();
        let rotated = TestDirectory::create(&["a", "b a"]).read_history();
        let united = original.unite_histories(&rotated, None).unwrap();
        assert_eq!(united.unite_histories(&original, None).unwrap().fingerprints, ["b", "a"]);

        let copy = TestDirectory::create(&["a"]);
        copy.bind_keys("t", Some("a")).unwrap();
        let expected = KeyConflict::UnconfirmedChange { last: "a".into() };
        assert_eq!(original.unite_histories(&copy.read_history(), None), Err(expected));
        let united = original.unite_histories(&copy.read_history(), Some("a")).unwrap();
        for source in [original, rotated] {
            let expected = KeyConflict::EarlierKey { last: "t".into() };
            assert_eq!(united.unite_histories(&source, Some("t")), Err(expected));
        }
    }

    #[test]
    fn a_directory_without_fleet_data_takes_any_key() {
        let created = TestDirectory::create(&[]);
        for key in ["a", "b", "a"] {
            created.directory.bind_cluster_key(&created.reserve, &[key], None, false).unwrap();
        }
        assert!(created.bind_keys("b", None).is_err());
    }
}
