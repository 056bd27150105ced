mod migration;

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use mergemesh_types::Hash;
pub use migration::FORMAT_VERSION;

const SUBDIRECTORIES: [&str; 3] = ["payloads", "models", "pools"];

/// A data directory that this process has locked.
pub struct DataDirectory {
    path: PathBuf,
    node_id: Hash,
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

/// Replaces the file at `path` durably and atomically.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let result = File::create(&temporary_path).and_then(|mut file| {
        file.write_all(bytes)?;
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

fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn append_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &Hash::hash_bytes(bytes).0].concat()
}

impl DataDirectory {
    /// Opens the directory and migrates its format, or creates it with a new node id.
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let path = path.canonicalize()?;
        let lock = File::open(&path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another node process is using it"),
            TryLockError::Error(error) => error,
        })?;
        let mut directory = Self { path, node_id: Hash::default(), _lock: lock };
        match directory.read_format()? {
            Some(version) => directory.migrate_format(version)?,
            None => directory.initialize_format()?,
        }
        directory.node_id = directory.load_node_id()?;
        // Models are recomputed, since a node catches up before it serves one.
        ignore_missing_file(fs::remove_dir_all(directory.get_path("models")))?;
        for name in SUBDIRECTORIES {
            fs::create_dir_all(directory.get_path(name))?;
        }
        sync_directory(&directory.path)?;
        Ok(directory)
    }

    fn initialize_format(&self) -> io::Result<()> {
        let mut names = SUBDIRECTORIES.iter().chain(&["records.log", "reserve", "members"]);
        if let Some(name) = names.find(|name| self.get_path(name).exists()) {
            return Err(io::Error::other(format!(
                "it contains `{name}` but no file `format`, so it is not a mergemesh data \
                 directory; use an empty or new directory"
            )));
        }
        // This comes first, so that a start after a kill repeats it.
        sync_ancestors(&self.path)?;
        self.write_format(FORMAT_VERSION)
    }

    fn load_node_id(&self) -> io::Result<Hash> {
        let stored = self.read_checked_file("node-id")?.and_then(|bytes| bytes.try_into().ok());
        if let Some(bytes) = stored {
            return Ok(Hash(bytes));
        }
        let node_id = Hash(rand::random());
        self.write_checked_file("node-id", &node_id.0)?;
        Ok(node_id)
    }

    pub fn get_node_id(&self) -> Hash {
        self.node_id
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// Replaces a small file durably, with a checksum after `bytes`.
    pub fn write_checked_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        replace_file(&self.get_path(name), &append_checksum(bytes))
    }

    /// Returns `None` if the file is missing or does not match its checksum.
    pub fn read_checked_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(content) = read_optional_file(&self.get_path(name))? else { return Ok(None) };
        let checked =
            content.split_last_chunk().filter(|(bytes, sum)| Hash::hash_bytes(bytes).0 == **sum);
        if checked.is_none() {
            tracing::warn!(file = name, "ignoring a corrupt file in the data directory");
        }
        Ok(checked.map(|(bytes, _)| bytes.to_vec()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn refuses_an_unknown_format_and_a_foreign_directory() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("models")).unwrap();
        assert!(get_open_error(root.path()).contains("not a mergemesh data directory"));
        fs::write(root.path().join("format"), "mergemesh data directory, format 99\n").unwrap();
        assert!(get_open_error(root.path()).contains("format 99"));
        assert!(root.path().join("models").exists());
    }
}
