//! What a follower must not go back past, in a file beside its output, which all writers of that share.
//!
//! The first line names the pool. Each other one has a key and a sequence, of which the highest counts.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{self, BufRead, BufReader, ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use mergemesh_client::{RETRACTION_SEQUENCE, Removals, replace_file};
use mergemesh_types::Hash;

use super::update::get_sidecar_path;

/// Precedes the id of a retracted contribution in the pool's base, which every version has.
const BASE_KEY_PREFIX: &str = "base:";

/// The default is only in memory, for an output that ends with the process.
#[derive(Default)]
pub struct ProgressLog {
    path: Option<PathBuf>,
    pub pool: String,
    sequences: HashMap<String, u64>,
}

fn parse_line(line: &str) -> Option<(String, u64)> {
    let (key, sequence) = line.split_once(' ')?;
    Some((key.to_owned(), sequence.parse().ok()?))
}

impl ProgressLog {
    /// Reads the log of the output at `model_path`. It is empty unless `has_output`, or if it is of
    /// another pool.
    pub fn open(model_path: &Path, has_output: bool, pool: String) -> Result<Self> {
        let log = Self::read_file(model_path)?;
        if has_output && log.pool == pool {
            return Ok(log);
        } else if let Some(path) = log.path.as_ref().filter(|path| path.exists()) {
            fs::remove_file(path).with_context(|| format!("cannot delete {path:?}"))?;
        }
        Ok(Self { path: log.path, pool, sequences: HashMap::new() })
    }

    /// Reads the log of the output at `model_path`, of whatever pool. A missing one is empty.
    pub fn read_file(model_path: &Path) -> Result<Self> {
        Self::read_path(get_sidecar_path(model_path, "follow"))
    }

    fn read_path(path: PathBuf) -> Result<Self> {
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let pool = text.lines().next().unwrap_or_default().to_owned();
        let mut log = Self { path: Some(path), pool, sequences: HashMap::new() };
        // A line that a crash has truncated has a lower sequence, or none.
        for (key, sequence) in text.lines().skip(1).filter_map(parse_line) {
            let entry = log.sequences.entry(key).or_default();
            *entry = sequence.max(*entry);
        }
        Ok(log)
    }

    /// Takes the entries of the file, which other processes append to, and which an operator deletes
    /// after a restore. Returns whether they have changed.
    pub fn reload_entries(&mut self) -> Result<bool> {
        let Some(path) = self.path.clone() else { return Ok(false) };
        let Self { pool, sequences, .. } = Self::read_path(path)?;
        let is_changed = (pool == self.pool || pool.is_empty()) && sequences != self.sequences;
        if is_changed {
            self.sequences = sequences;
        }
        Ok(is_changed)
    }

    pub fn describe_source(&self) -> String {
        self.path.as_ref().map_or_else(|| "this follower".to_owned(), |path| format!("{path:?}"))
    }

    pub fn add_removals(&mut self, removals: Removals) -> Result<()> {
        let entries = removals.into_iter().map(|(id, sequence)| (id.to_string(), sequence));
        self.raise_sequences(entries.collect())
    }

    /// Logs the ids `retracted` of a version with the contributions `ids`. The others are in the base.
    pub fn add_retractions(&mut self, retracted: &[Hash], ids: &HashSet<Hash>) -> Result<()> {
        let format_key = |id: &Hash| match ids.contains(id) {
            true => id.to_string(),
            false => format!("{BASE_KEY_PREFIX}{id}"),
        };
        self.raise_sequences(Vec::from_iter(
            retracted.iter().map(|id| (format_key(id), RETRACTION_SEQUENCE)),
        ))
    }

    /// Lists the logged retractions in the base and among `ids`, in ascending order.
    pub fn list_retracted(&self, ids: &HashSet<Hash>) -> Vec<Hash> {
        let parse_key = |key: &str| match key.strip_prefix(BASE_KEY_PREFIX) {
            Some(id) => id.parse().ok(),
            None => key.parse().ok().filter(|id| ids.contains(id)),
        };
        let entries = self.sequences.iter().filter(|(_, it)| **it == RETRACTION_SEQUENCE);
        let mut retracted = Vec::from_iter(entries.filter_map(|(key, _)| parse_key(key)));
        retracted.sort_unstable();
        retracted.dedup();
        retracted
    }

    pub fn get_sequence(&self, key: &str) -> Option<u64> {
        self.sequences.get(key).copied()
    }

    /// Durably raises the sequence of each key in `entries`.
    pub fn raise_sequences(&mut self, mut entries: Vec<(String, u64)>) -> Result<()> {
        entries.retain(|(key, sequence)| self.get_sequence(key) < Some(*sequence));
        if let Some(path) = self.path.as_ref().filter(|_| !entries.is_empty()) {
            self.append_entries(path, &entries)
                .with_context(|| format!("cannot write {path:?}"))?;
        }
        self.sequences.extend(entries);
        Ok(())
    }

    fn append_entries(&self, path: &Path, entries: &[(String, u64)]) -> io::Result<()> {
        if !path.exists() {
            replace_file(path, self.pool.as_bytes(), 0o666)?;
        }
        let mut pool = Vec::new();
        BufReader::new(File::open(path)?).read_until(b'\n', &mut pool)?;
        // A later follower of another pool has taken over the output.
        if ![b"", self.pool.as_bytes()].contains(&pool.trim_ascii_end()) {
            return Ok(());
        }
        // The line break comes first, and so ends a truncated line.
        let lines = entries.iter().map(|(key, sequence)| format!("\n{key} {sequence}"));
        let open_file = || File::options().append(true).open(path);
        let mut file = match open_file() {
            // Another user has created the log. A copy needs only the right to write the directory.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                replace_file(path, &fs::read(path)?, 0o666)?;
                open_file()?
            }
            result => result?,
        };
        file.write_all(lines.collect::<String>().as_bytes())?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_nothing_to_the_file_of_another_pool() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |pool: &str| {
            ProgressLog::open(&directory.path().join("model"), true, pool.into()).unwrap()
        };
        let (mut old_log, ids) = (open_log("old"), HashSet::new());
        open_log("new").raise_sequences(vec![("key".into(), 1)]).unwrap();
        let retracted = [Hash::hash_bytes(b"1")];
        old_log.add_retractions(&retracted, &ids).unwrap();
        old_log.reload_entries().unwrap();
        assert_eq!(old_log.list_retracted(&ids), retracted);
        assert_eq!(open_log("new").list_retracted(&ids), []);
        assert_eq!(open_log("new").get_sequence("key"), Some(1));
    }

    #[test]
    fn belongs_to_one_output_of_one_pool() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |has_output, pool: &str| {
            ProgressLog::open(&directory.path().join("model"), has_output, pool.into()).unwrap()
        };
        for (has_output, pool, expected) in
            [(true, "chat", Some(7)), (false, "chat", None), (true, "other", None)]
        {
            for sequence in [5, 7, 6] {
                open_log(true, "chat").raise_sequences(vec![("key".into(), sequence)]).unwrap();
            }
            assert_eq!(open_log(has_output, pool).get_sequence("key"), expected);
        }
    }
}
