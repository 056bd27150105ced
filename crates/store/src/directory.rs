mod earlier_models;
pub(crate) mod key_fingerprints;
mod migration;

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use earlier_models::{EarlierModels, may_lose_freed_blocks};
use mergemesh_types::Hash;
pub use migration::FORMAT_VERSION;
use walkdir::WalkDir;

use crate::read_errors::{read_intact_blocks, read_with_retries};

const SUBDIRECTORIES: [&str; 3] = ["payloads", "models", "pools"];

/// The file that exists from the start of a `backup restore` until its last write is durable.
pub(crate) const RESTORE_MARKER_NAME: &str = "restore-incomplete";

/// A data directory that this process has locked.
pub struct DataDirectory {
    path: PathBuf,
    node_id: Hash,
    pub earlier_models: EarlierModels,
    _lock: File,
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the entry of `path` durable, and those of its ancestors, which may be new too.
fn sync_ancestors(path: &Path) -> io::Result<()> {
    let device = fs::metadata(path)?.dev();
    for ancestor in path.ancestors().skip(1) {
        if fs::metadata(ancestor)?.dev() != device {
            break;
        }
        match sync_directory(ancestor) {
            // A directory without read permission cannot be opened for an fsync.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                return Ok(rustix::fs::syncfs(File::open(path)?)?);
            }
            result => result?,
        }
    }
    Ok(())
}

/// Makes later reads come from the device. A failed fsync of an earlier process may have left pages
/// that are marked clean but were never written, and a new fsync would report them as durable.
pub(crate) fn discard_cached_pages(file: &File) {
    // Only clean pages can be discarded. If this fsync fails too, its pages are among them.
    let _ = file.sync_data();
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Returns whether `path` still names `file`. A write to a file that was deleted or replaced succeeds,
/// and so does its fsync, but the next start does not find it.
pub(crate) fn is_file_at_path(file: &File, path: &Path) -> io::Result<bool> {
    let (own, named) = (file.metadata()?, fs::metadata(path));
    match named {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        named => named.map(|named| (named.dev(), named.ino()) == (own.dev(), own.ino())),
    }
}

/// Makes everything in `root` durable, since a restored backup may be in the page cache only. `syncfs`
/// would also wait for the writes of every other program on the file system.
fn sync_tree(root: &Path) {
    let entries = WalkDir::new(root).follow_links(true).into_iter().flatten();
    for entry in entries.filter(|entry| entry.file_type().is_file() || entry.file_type().is_dir()) {
        let sync_entry = |file: File| file.sync_all().inspect_err(|_| discard_cached_pages(&file));
        // Every file is verified before it is relied on, and that then reads the device.
        if let Err(error) = File::open(entry.path()).and_then(sync_entry) {
            tracing::warn!(%error, path = %entry.path().display(), "cannot fsync a stored file");
        }
    }
}

/// Keeps the directory itself, which a full XFS file system refuses to create again.
fn clear_directory(path: &Path) -> io::Result<()> {
    WalkDir::new(path).min_depth(1).contents_first(true).into_iter().try_for_each(|entry| {
        let entry = entry?;
        let remove = if entry.file_type().is_dir() { fs::remove_dir } else { fs::remove_file };
        remove(entry.path())
    })
}

/// Replaces the file at `path` durably and atomically.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file_with(path, |mut file| file.write_all(bytes))
}

/// Does what [`replace_file`] does, with the content that `write` gives to an empty file.
pub(crate) fn replace_file_with(
    path: &Path,
    write: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let result = File::create(&temporary_path).and_then(|file| {
        write(&file)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    });
    if result.is_err() {
        let _ = fs::remove_file(&temporary_path);
    }
    result.and_then(|()| sync_directory(path.parent().unwrap_or(Path::new("."))))
}

pub(crate) fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn append_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &Hash::hash_bytes(bytes).0].concat()
}

/// Creates the directory if it is missing, and locks it until the result is dropped.
pub(crate) fn lock_directory(path: &Path) -> io::Result<File> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let lock = File::open(path)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("another node process is using it"),
        TryLockError::Error(error) => error,
    })?;
    Ok(lock)
}

impl DataDirectory {
    /// Opens the directory and migrates its format, or creates it with a new node id.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with_default_id(path, Hash(rand::random()))
    }

    /// Like [`Self::open`]. A directory without a node id gets `default_id`.
    pub fn open_with_default_id(path: &Path, default_id: Hash) -> io::Result<Self> {
        let lock = lock_directory(path)?;
        if path.join(RESTORE_MARKER_NAME).try_exists()? {
            return Err(io::Error::other(
                "a `backup restore` into it failed or was interrupted; repeat that command, or \
                 empty the directory to start without the backup's data",
            ));
        }
        Self::open_locked(path, lock, default_id)
    }

    /// `lock` must be the result of [`lock_directory`] for `path`.
    pub(crate) fn open_locked(path: &Path, lock: File, default_id: Hash) -> io::Result<Self> {
        let mut directory = Self {
            path: path.canonicalize()?,
            node_id: Hash::default(),
            earlier_models: EarlierModels::default(),
            _lock: lock,
        };
        match directory.read_format()? {
            Some(version) => directory.migrate_format(version)?,
            None => directory.initialize_format()?,
        }
        directory.node_id = directory.load_node_id(default_id)?;
        directory.create_subdirectories()?;
        // Models are recomputed, since a node catches up before it serves one.
        let models_path = directory.get_path("models");
        if may_lose_freed_blocks(&models_path)? {
            directory.earlier_models = EarlierModels::open(&models_path)?;
        } else {
            clear_directory(&models_path)?;
        }
        sync_tree(&directory.path);
        sync_ancestors(&directory.path)?;
        sync_directory(&directory.path)?;
        Ok(directory)
    }

    /// Creates those that are missing, also after an operator has deleted one under a running node.
    pub fn create_subdirectories(&self) -> io::Result<()> {
        for path in SUBDIRECTORIES.map(|name| self.get_path(name)).iter().filter(|it| !it.exists())
        {
            fs::create_dir(path)?;
            sync_directory(&self.path)?;
        }
        Ok(())
    }

    fn initialize_format(&self) -> io::Result<()> {
        for name in SUBDIRECTORIES.iter().chain(&["records.log", "reserve", "members"]) {
            if self.get_path(name).try_exists()? {
                return Err(io::Error::other(format!(
                    "it contains `{name}` but no file `format`, so it is not a mergemesh data \
                     directory; use an empty or new directory"
                )));
            }
        }
        self.write_format(FORMAT_VERSION)
    }

    fn load_node_id(&self, default_id: Hash) -> io::Result<Hash> {
        let stored = self.read_checked_file("node-id")?.and_then(|bytes| bytes.try_into().ok());
        if let Some(bytes) = stored {
            return Ok(Hash(bytes));
        }
        self.write_checked_file("node-id", &default_id.0)?;
        Ok(default_id)
    }

    pub fn get_node_id(&self) -> Hash {
        self.node_id
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// Must precede a shutdown, so that the next start on a full ext4 disk has model files to overwrite.
    pub fn preserve_models(&self) -> io::Result<()> {
        EarlierModels::preserve_files(&self.get_path("models"))
    }

    /// Replaces a small file durably, with a checksum after `bytes`.
    pub fn write_checked_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        replace_file(&self.get_path(name), &append_checksum(bytes))
    }

    /// Returns `None` if the file is missing or does not match its checksum, and fails if it is unreadable.
    pub fn read_checked_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        read_checked_path(&self.get_path(name))
    }
}

pub(crate) fn read_checked_path(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let read_file = || match read_intact_blocks(path)? {
        Some((_, true)) => Err(io::Error::other(format!(
            "reading {path:?} gives an I/O error; repair the storage, or delete that file if its block is lost for good"
        ))),
        content => Ok(content),
    };
    let Some((content, _)) = read_with_retries(read_file)? else { return Ok(None) };
    let checked =
        content.split_last_chunk().filter(|(bytes, sum)| Hash::hash_bytes(bytes).0 == **sum);
    if checked.is_none() {
        tracing::warn!(file = %path.display(), "ignoring a corrupt file in the data directory");
    }
    Ok(checked.map(|(bytes, _)| bytes.to_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read_errors::injection::ReadFault;

    fn get_open_error(path: &Path) -> String {
        DataDirectory::open(path).err().expect("open must fail").to_string()
    }

    #[test]
    fn keeps_the_node_id_and_excludes_a_second_process() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("a/b");
        let first = DataDirectory::open(&path).unwrap();
        assert!(get_open_error(&path).contains("another node process"));
        let node_id = first.get_node_id();
        drop(first);
        assert_eq!(DataDirectory::open(&path).unwrap().get_node_id(), node_id);
    }

    #[test]
    fn an_unreadable_small_file_fails_the_start_and_is_not_replaced() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        directory.write_checked_file("members", b"members").unwrap();
        let inject_fault = |name| ReadFault::inject(&root.path().join(name), 0..1);
        let (node_id, faults) = (directory.get_node_id(), ["node-id", "members"].map(inject_fault));
        assert!(directory.read_checked_file("members").is_err());
        drop(directory);
        assert!(get_open_error(root.path()).contains("node-id\" gives an I/O error"));
        drop(faults);
        assert_eq!(DataDirectory::open(root.path()).unwrap().get_node_id(), node_id);
    }

    #[test]
    fn refuses_an_unknown_format_and_a_foreign_directory() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("models")).unwrap();
        assert!(get_open_error(root.path()).contains("not a mergemesh data directory"));
        fs::write(root.path().join("format"), "mergemesh data directory, format 99\n").unwrap();
        assert!(get_open_error(root.path()).contains("format 99"));
        assert!(root.path().join("models").exists());
    }

    #[test]
    fn deletes_the_models_but_not_their_directory() {
        let root = tempfile::tempdir().unwrap();
        let models_path = DataDirectory::open(root.path()).unwrap().get_path("models");
        fs::write(models_path.join("model"), "model").unwrap();
        let models_directory = File::open(&models_path).unwrap();
        DataDirectory::open(root.path()).unwrap();
        assert_eq!(fs::read_dir(&models_path).unwrap().count(), 0);
        assert!(is_file_at_path(&models_directory, &models_path).unwrap());
    }
}
