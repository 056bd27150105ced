//! Replaces several files of a model directory in one atomic step.
//!
//! A rename replaces only one file, and the directory itself may be a mount point or have other
//! files. So for the duration of an update, each affected name is a symbolic link through one link:
//!
//! 1. The switch directory gets hard links or copies of the old files in `old`, and of the new ones in
//!    `next`. Its link `current` points to `old`.
//! 2. Each name becomes a link to its file in `current`. The link of an added name dangles.
//! 3. One rename points `current` to `next`. Only this step changes what a reader finds.
//! 4. Each name becomes a regular file again, and dangling links are deleted.
//!
//! After a crash, the next update first runs step 4, with either target of `current`.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use walkdir::WalkDir;

use crate::{FileLock, StagedFile, output::sync_directory};

const LOCK_NAME: &str = ".mergemesh-lock";
const SWITCH_NAME: &str = ".mergemesh-switch";
const OLD_NAME: &str = "old";
const NEXT_NAME: &str = "next";
const CURRENT_NAME: &str = "current";

/// A directory that no other process updates while this exists.
pub struct LockedDirectory {
    path: PathBuf,
    /// Whether the lock created the directory, which is then removed if it stays empty.
    is_new: bool,
    lock: Option<FileLock>,
}

/// The new content of a file, or `None` to delete it. The name is relative to the directory.
pub type FileChange = (PathBuf, Option<StagedFile>);

/// Returns a relative target, so that it also holds where the directory is mounted at another path.
fn get_link_target(name: &Path) -> PathBuf {
    let root: PathBuf = name.iter().skip(1).map(|_| "..").collect();
    root.join(SWITCH_NAME).join(CURRENT_NAME).join(name)
}

/// Copies `source` if a hard link is refused, as `fs.protected_hardlinks` does for another user's file.
fn link_or_copy_file(source: &Path, path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    if fs::hard_link(fs::canonicalize(source)?, path).is_ok() {
        return Ok(());
    }
    let (mut reader, mut writer) = (File::open(source)?, File::create_new(path)?);
    // Some file systems have no modes.
    let _ = writer.set_permissions(Permissions::from_mode(reader.metadata()?.mode() & 0o777));
    io::copy(&mut reader, &mut writer)?;
    writer.sync_all()
}

impl LockedDirectory {
    /// Creates the directory, waits for its lock, and completes an update that a crash interrupted.
    pub async fn lock(path: &Path) -> io::Result<Self> {
        let (path, is_new) = (std::path::absolute(path)?, !path.exists());
        let lock = Some(FileLock::lock_file(path.join(LOCK_NAME)).await?);
        let directory = Self { path, is_new, lock };
        directory.resolve_links()?;
        Ok(directory)
    }

    /// Applies all `changes` at once. `model_name` is the name of the weights' file.
    pub fn apply_changes(&self, mut changes: Vec<FileChange>, model_name: &str) -> io::Result<()> {
        changes.iter().try_for_each(|(name, _)| self.check_parents(name))?;
        // No loader accepts the directory before it has the model file.
        let is_model = |(name, _): &FileChange| name == Path::new(model_name);
        changes.sort_by_key(is_model);
        let model_path = self.path.join(model_name);
        if changes.len() <= 1 || !model_path.exists() {
            return self.apply_in_order(changes);
        }
        let has_switch = self.prepare_switch(&changes).inspect_err(|_| {
            // The next update deletes a switch directory that remains.
            let _ = self.resolve_links();
        })?;
        if !has_switch {
            // Some network file systems have no links. An incomplete directory is then better than
            // one that mixes two versions.
            self.resolve_links()?;
            if changes.iter().any(is_model) {
                fs::remove_file(model_path)?;
                sync_directory(&self.path)?;
            }
            return self.apply_in_order(changes);
        }
        let mut names = Vec::new();
        for (name, file) in changes {
            file.iter().for_each(StagedFile::remove);
            names.push(name);
        }
        let result = self.switch_links(&names);
        result.and(self.resolve_links())
    }

    /// Behind a linked subdirectory, the relative links of a switch would dangle, and its files may be
    /// those of another model.
    fn check_parents(&self, name: &Path) -> io::Result<()> {
        let mut parents = name.ancestors().skip(1).filter(|parent| *parent != Path::new(""));
        parents.find(|parent| self.path.join(parent).is_symlink()).map_or(Ok(()), |parent| {
            Err(io::Error::other(format!(
                "{name:?} must change, but {parent:?} is a symbolic link; replace it with a directory"
            )))
        })
    }

    fn apply_in_order(&self, changes: Vec<FileChange>) -> io::Result<()> {
        for (name, file) in changes {
            match file {
                Some(file) => file.persist(&self.path.join(name))?,
                None => {
                    self.remove_file(&name)?;
                    self.sync_parents(&[name])?;
                }
            }
        }
        Ok(())
    }

    fn get_switch_path(&self, name: &str) -> PathBuf {
        self.path.join(SWITCH_NAME).join(name)
    }

    /// Returns false if the file system has no symbolic links.
    fn prepare_switch(&self, changes: &[FileChange]) -> io::Result<bool> {
        use ErrorKind::{PermissionDenied, Unsupported};
        fs::create_dir(self.path.join(SWITCH_NAME))?;
        match symlink(OLD_NAME, self.get_switch_path(CURRENT_NAME)) {
            Err(error) if matches!(error.kind(), PermissionDenied | Unsupported) => {
                return Ok(false);
            }
            result => result?,
        }
        for (name, file) in changes {
            if self.path.join(name).exists() {
                link_or_copy_file(
                    &self.path.join(name),
                    &self.get_switch_path(OLD_NAME).join(name),
                )?;
            }
            if let Some(file) = file {
                link_or_copy_file(file.get_path(), &self.get_switch_path(NEXT_NAME).join(name))?;
            }
        }
        for entry in WalkDir::new(self.path.join(SWITCH_NAME)) {
            let entry = entry?;
            if entry.file_type().is_dir() {
                sync_directory(entry.path())?;
            }
        }
        sync_directory(&self.path).map(|()| true)
    }

    fn switch_links(&self, names: &[PathBuf]) -> io::Result<()> {
        for name in names {
            self.replace_entry(&self.path.join(name), |path| symlink(get_link_target(name), path))?;
        }
        self.sync_parents(names)?;
        self.replace_entry(&self.get_switch_path(CURRENT_NAME), |path| symlink(NEXT_NAME, path))?;
        sync_directory(&self.path.join(SWITCH_NAME))
    }

    fn resolve_links(&self) -> io::Result<()> {
        if !self.path.join(SWITCH_NAME).exists() {
            return Ok(());
        }
        let mut names = Vec::new();
        for root in [OLD_NAME, NEXT_NAME].map(|name| self.get_switch_path(name)) {
            for entry in WalkDir::new(&root).into_iter().filter(|_| root.exists()) {
                names.extend(entry?.path().strip_prefix(&root).map(Path::to_owned));
            }
        }
        for name in &names {
            let path = self.path.join(name);
            if fs::read_link(&path).ok() != Some(get_link_target(name)) {
                continue;
            } else if fs::exists(&path)? {
                self.replace_entry(&path, |link_path| link_or_copy_file(&path, link_path))?;
            } else {
                self.remove_file(name)?;
            }
        }
        self.sync_parents(&names)?;
        fs::remove_dir_all(self.path.join(SWITCH_NAME))
    }

    /// Replaces `path` atomically with the entry that `create_entry` creates at a temporary path.
    fn replace_entry(
        &self,
        path: &Path,
        create_entry: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let temporary_path = self.get_switch_path("temporary");
        // A crash may have left one. If it cannot be removed, the next line reports that.
        let _ = fs::remove_file(&temporary_path);
        create_entry(&temporary_path)?;
        fs::rename(temporary_path, path)
    }

    /// Also removes the subdirectories that this leaves empty.
    fn remove_file(&self, name: &Path) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        let mut parents = name.ancestors().skip(1).filter(|parent| *parent != Path::new(""));
        parents.all(|parent| fs::remove_dir(self.path.join(parent)).is_ok());
        Ok(())
    }

    fn sync_parents(&self, names: &[PathBuf]) -> io::Result<()> {
        let parents: BTreeSet<_> = names.iter().flat_map(|name| name.ancestors().skip(1)).collect();
        let paths = parents.into_iter().map(|parent| self.path.join(parent));
        paths.filter(|path| path.exists()).try_for_each(|path| sync_directory(&path))
    }
}

impl Drop for LockedDirectory {
    fn drop(&mut self) {
        drop(self.lock.take());
        if self.is_new {
            let _ = fs::remove_dir(&self.path);
        }
    }
}
