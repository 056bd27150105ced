//! The file `format`, and the migration of a directory that an earlier release wrote.
//!
//! Each step stages new files in `migration-N/`, changes `format` to N, and then moves the staged
//! files into the directory. Until `format` changes, the directory is whole in the earlier format.
//! Afterwards, the earlier release refuses it, and every start completes the move.
//!
//! A start migrates only to the format of the previous release, so that the node can go back to it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use mergemesh_types::Hash;

use super::{
    DataDirectory, append_checksum, ignore_missing_file, read_optional_file, replace_file,
    sync_directory,
};
use crate::is_disk_full;

/// Reads a directory of one format, and returns the names and contents of the files that differ in
/// the next. It declares the encodings that it needs, since the product's types may change later.
type Step = fn(&DataDirectory) -> io::Result<Vec<(&'static str, Vec<u8>)>>;

/// The step at index `i` migrates format `i + 1`.
const STEPS: &[Step] = &[add_wire_versions, keep_all_files, keep_all_files, keep_all_files];

/// The format of a new or migrated directory, which the previous release opens.
pub const FORMAT_VERSION: u32 = STEPS.len() as u32 + 1;

/// The format of a directory whose records say that the fleet is finalized. It changes no file.
const FINALIZED_FORMAT_VERSION: u32 = FORMAT_VERSION + 1;

const FORMAT_PREFIX: &str = "mergemesh data directory, format ";

/// Format 2 stores each member's wire version. It also has record kinds that format 1 would ignore.
fn add_wire_versions(directory: &DataDirectory) -> io::Result<Vec<(&'static str, Vec<u8>)>> {
    /// The node id, address, region, incarnation and down mark.
    type Member = (Hash, String, String, u64, Option<u64>);
    let bytes = directory.read_checked_file("members")?.unwrap_or_default();
    let members: Vec<Member> = postcard::from_bytes(&bytes).unwrap_or_default();
    let members = Vec::from_iter(members.into_iter().map(|member| (member, 1_u32)));
    let bytes = postcard::to_stdvec(&members).map_err(io::Error::other)?;
    Ok(vec![("members", append_checksum(&bytes))])
}

/// Formats 3 to 5 only add record kinds and file contents, which an earlier release must not open.
fn keep_all_files(_: &DataDirectory) -> io::Result<Vec<(&'static str, Vec<u8>)>> {
    Ok(Vec::new())
}

impl DataDirectory {
    /// Returns `None` if the file `format` is missing.
    pub(super) fn read_format(&self) -> io::Result<Option<u32>> {
        let Some(bytes) = read_optional_file(&self.get_path("format"))? else { return Ok(None) };
        let text = String::from_utf8_lossy(&bytes[..bytes.len().min(100)]);
        let number = text.strip_prefix(FORMAT_PREFIX).and_then(|rest| rest.strip_suffix('\n'));
        match number.and_then(|number| number.parse().ok()) {
            Some(version @ 1..=FINALIZED_FORMAT_VERSION) => Ok(Some(version)),
            _ => Err(io::Error::other(format!(
                "its file `format` holds {text:?}, but this release reads formats 1 to \
                 {FINALIZED_FORMAT_VERSION}; use the release that wrote it, or an empty directory"
            ))),
        }
    }

    pub(super) fn write_format(&self, version: u32) -> io::Result<()> {
        let (path, line) = (self.get_path("format"), format!("{FORMAT_PREFIX}{version}\n"));
        match File::options().write(true).open(&path) {
            // Only one digit changes, which is atomic, and needs no space on a full disk.
            Ok(file) if version < 10 => {
                file.write_all_at(line.as_bytes(), 0).and_then(|()| file.sync_all())
            }
            _ => replace_file(&path, line.as_bytes()),
        }
    }

    /// Makes the previous release refuse the directory, durably. It needs no free space.
    pub fn finalize_format(&self) -> io::Result<()> {
        self.write_format(FINALIZED_FORMAT_VERSION)
    }

    /// Migrates from format `stored_version` to [`FORMAT_VERSION`].
    pub(super) fn migrate_format(&self, stored_version: u32) -> io::Result<()> {
        self.install_staged_files(stored_version)?;
        for version in stored_version + 1..=FORMAT_VERSION {
            let commit_step =
                || self.stage_files(version).and_then(|()| self.write_format(version));
            match commit_step() {
                // A node with a full disk must start, since it still applies retractions.
                Err(error) if is_disk_full(&error) => {
                    ignore_missing_file(fs::remove_file(self.get_path("reserve")))?;
                    commit_step()?;
                }
                result => result?,
            }
            self.install_staged_files(version)?;
            tracing::info!(format = version, "migrated the data directory");
        }
        Ok(())
    }

    fn get_staging_path(&self, version: u32) -> PathBuf {
        self.get_path(&format!("migration-{version}"))
    }

    fn stage_files(&self, version: u32) -> io::Result<()> {
        let staging_path = self.get_staging_path(version);
        // The earlier release may have run since an interrupted attempt staged its files.
        ignore_missing_file(fs::remove_dir_all(&staging_path))?;
        for (name, bytes) in STEPS[version as usize - 2](self)? {
            fs::create_dir_all(&staging_path)?;
            replace_file(&staging_path.join(name), &bytes)?;
        }
        sync_directory(&self.path)
    }

    fn install_staged_files(&self, version: u32) -> io::Result<()> {
        let staging_path = self.get_staging_path(version);
        if !staging_path.try_exists()? {
            return Ok(());
        }
        // An interrupted attempt may have changed `format` without an fsync.
        self.write_format(version)?;
        sync_directory(&self.path)?;
        move_files(&staging_path, &self.path)?;
        sync_directory(&self.path)?;
        fs::remove_dir(staging_path)
    }
}

fn move_files(source_directory: &Path, target_directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(source_directory)?.collect::<io::Result<Vec<_>>>()? {
        fs::rename(entry.path(), target_directory.join(entry.file_name()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One member in format 1, and its wire version in format 2.
    fn encode_members(address: &str, suffix: &[u8]) -> Vec<u8> {
        let members = vec![(Hash([7; 32]), address, "eu", 5_u64, None::<u64>)];
        [&postcard::to_stdvec(&members).unwrap(), suffix].concat()
    }

    #[test]
    fn a_start_completes_a_migration_that_was_interrupted_after_any_operation() {
        let operations: [fn(&DataDirectory) -> io::Result<()>; 8] = [
            |directory| fs::create_dir(directory.get_staging_path(2)),
            |directory| fs::write(directory.get_staging_path(2).join("members.new"), "torn"),
            |directory| directory.stage_files(2),
            |directory| fs::write(directory.get_path("format.new"), "torn"),
            |directory| directory.write_format(2),
            |directory| move_files(&directory.get_staging_path(2), &directory.path),
            |directory| directory.install_staged_files(2),
            |directory| directory.migrate_format(2),
        ];
        for operation_count in 0..=operations.len() {
            let root = tempfile::tempdir().unwrap();
            let directory = DataDirectory::open(root.path()).unwrap();
            directory.write_format(1).unwrap();
            directory.write_checked_file("members", &encode_members("a:1", &[])).unwrap();
            operations[..operation_count].iter().for_each(|apply| apply(&directory).unwrap());
            let mut expected_address = "a:1";
            if directory.read_format().unwrap() == Some(1) {
                // The earlier release can still run, and change what has been staged.
                let members = directory.read_checked_file("members").unwrap();
                assert_eq!(members, Some(encode_members("a:1", &[])));
                expected_address = "b:2";
                directory.write_checked_file("members", &encode_members("b:2", &[])).unwrap();
            }
            let node_id = directory.get_node_id();
            drop(directory);

            let directory = DataDirectory::open(root.path()).unwrap();
            assert_eq!(directory.read_format().unwrap(), Some(FORMAT_VERSION));
            assert_eq!(directory.get_node_id(), node_id);
            let members = directory.read_checked_file("members").unwrap();
            assert_eq!(members, Some(encode_members(expected_address, &[1])), "{operation_count}");
            assert!(!directory.get_staging_path(2).exists());
        }
    }

    #[test]
    fn keeps_format_5_until_the_finalization_and_format_6_after_it() {
        let root = tempfile::tempdir().unwrap();
        let open_directory = || DataDirectory::open(root.path()).unwrap();
        assert_eq!([(); 2].map(|()| open_directory().read_format().unwrap()), [Some(5); 2]);
        open_directory().finalize_format().unwrap();
        assert_eq!(open_directory().read_format().unwrap(), Some(6));
    }

    #[test]
    fn a_step_without_files_creates_no_file() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        directory.write_format(2).unwrap();
        let get_change_time = || fs::metadata(root.path()).unwrap().modified().unwrap();
        File::open(root.path()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        directory.migrate_format(2).unwrap();
        assert_eq!(directory.read_format().unwrap(), Some(FORMAT_VERSION));
        assert_eq!(get_change_time(), std::time::UNIX_EPOCH);
    }
}
