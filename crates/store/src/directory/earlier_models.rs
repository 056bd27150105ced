//! The model files of an earlier process, which a start on a full ext4 disk keeps for their blocks.
//!
//! ext4 gives freed blocks to root's reserve first, so an unprivileged node may not get them back.

use std::{fs, io, path::Path};

use mergemesh_types::Hash;
use parking_lot::Mutex;

use crate::{BlobWriter, TemporaryPath, get_free_size};

#[derive(Default)]
pub struct EarlierModels(Mutex<Vec<(Hash, TemporaryPath)>>);

const EXT4_MAGIC: rustix::fs::FsWord = 0xEF53;

/// Returns the pool id of a file with the name `POOL_ID.NUMBER`.
fn parse_pool_id(path: &Path) -> Option<Hash> {
    let (pool_id, number) = path.file_name()?.to_str()?.split_once('.')?;
    number.parse::<u64>().ok().and(pool_id.parse().ok())
}

pub(super) fn may_lose_freed_blocks(directory: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(directory)?.f_type == EXT4_MAGIC
        && get_free_size(&rustix::fs::statvfs(directory)?) == 0)
}

impl EarlierModels {
    /// Takes over the models in `directory`, and deletes its other files.
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let mut files = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let (pool_id, file) = (parse_pool_id(&path), TemporaryPath::new(path));
            files.extend(pool_id.map(|pool_id| (pool_id, file)));
        }
        Ok(Self(Mutex::new(files)))
    }

    /// Renames the models in `directory` if the next start needs their blocks, so that their owners
    /// do not delete them at the shutdown.
    pub(super) fn preserve_files(directory: &Path) -> io::Result<()> {
        if !may_lose_freed_blocks(directory)? {
            return Ok(());
        }
        let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
        let paths = Vec::from_iter(entries.iter().map(fs::DirEntry::path));
        let mut numbers = (0..u64::MAX).rev();
        for path in paths.iter().filter(|path| parse_pool_id(path).is_some()) {
            // The names from the previous shutdown may still have owners.
            let mut new_paths = numbers.by_ref().map(|it| path.with_extension(it.to_string()));
            let new_path = new_paths.find(|it| !paths.contains(it)).expect("a number is unused");
            fs::rename(path, new_path)?;
        }
        Ok(())
    }

    /// Moves a file of the pool to `path` for a model of `size` bytes, and deletes the pool's others.
    pub fn reuse_file(
        &self,
        pool_id: Hash,
        path: &Path,
        size: u64,
    ) -> Option<(BlobWriter, TemporaryPath)> {
        let mut all_files = self.0.lock();
        let mut files = Vec::from_iter(all_files.extract_if(.., |(id, _)| *id == pool_id));
        let (writer, file) = std::iter::from_fn(|| files.pop()).find_map(|(_, file)| {
            Some((BlobWriter::overwrite(file.get_path()?, size).ok()?, file))
        })?;
        // One of the others may have the new name.
        drop(files);
        if file.get_path()? == path {
            return Some((writer, file));
        }
        fs::rename(file.get_path()?, path).ok()?;
        Some((writer, TemporaryPath::new(path.to_owned())))
    }

    pub fn delete_files(&self) {
        self.0.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_file_size;

    #[test]
    fn reuses_one_file_of_the_pool_and_deletes_the_others() {
        let directory = tempfile::tempdir().unwrap();
        let (pool_id, other_id) = (Hash([1; 32]), Hash([2; 32]));
        let get_path = |id: Hash, suffix: &str| directory.path().join(format!("{id}.{suffix}"));
        let content = vec![7; get_file_size(100) as usize];
        for (id, suffix) in
            [(pool_id, "1"), (pool_id, "2"), (pool_id, "derived.3"), (other_id, "4")]
        {
            fs::write(get_path(id, suffix), &content).unwrap();
        }
        let models = EarlierModels::open(directory.path()).unwrap();
        let count_files = || fs::read_dir(directory.path()).unwrap().count();
        assert_eq!(count_files(), 3);
        let _model = models.reuse_file(pool_id, &get_path(pool_id, "1"), 100).unwrap();
        assert!(models.reuse_file(pool_id, &get_path(pool_id, "5"), 100).is_none());
        assert_eq!(count_files(), 2);
        models.delete_files();
        assert_eq!((count_files(), fs::read(get_path(pool_id, "1")).unwrap()), (1, content));
    }
}
