//! Replaces output files atomically and durably.

use std::{
    fs::{self, File, Permissions},
    io::{self, BufReader, ErrorKind, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use mergemesh_codec::compute_payload_hash;
use mergemesh_tensor::{FileSource, MAX_MODEL_HEADER_SIZE};
use mergemesh_types::{BlobRef, Hash, MAX_BLOB_SIZE};
use tempfile::NamedTempFile;

pub(crate) fn open_source(path: &Path) -> io::Result<FileSource> {
    // Opening a FIFO would block.
    let metadata = fs::metadata(path)?;
    if !metadata.is_file() || metadata.len() > MAX_BLOB_SIZE {
        return Err(io::Error::other(format!("not a regular file of up to {MAX_BLOB_SIZE} bytes")));
    }
    let file = File::open(path)?;
    Ok(FileSource { size: file.metadata()?.len(), file })
}

/// Returns the set digest in the metadata of a model that a node has served.
pub fn read_set_digest(path: &Path) -> Option<Hash> {
    read_metadata_digest(path, "set_digest")
}

pub fn read_metadata_digest(path: &Path, key: &str) -> Option<Hash> {
    let (mut file, mut size) = (File::open(path).ok()?, [0; 8]);
    file.read_exact(&mut size).ok()?;
    let json = BufReader::new(file.take(u64::from_le_bytes(size).min(MAX_MODEL_HEADER_SIZE)));
    let header: serde_json::Value = serde_json::from_reader(json).ok()?;
    header["__metadata__"][key].as_str()?.parse().ok()
}

/// Hashes on all cores. Returns `None` unless `path` is a readable regular file.
pub async fn hash_file(path: &Path) -> Option<BlobRef> {
    let path = path.to_owned();
    let compute_hash = move || {
        let source = open_source(&path).ok()?;
        Some(BlobRef { hash: compute_payload_hash(&source, 0).ok()?, size: source.size })
    };
    tokio::task::spawn_blocking(compute_hash).await.ok()?
}

pub(crate) fn get_output_directory(output_path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(output_path)?;
    Ok(path.parent().unwrap_or(&path).to_owned())
}

pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    match File::open(directory).and_then(|directory| directory.sync_all()) {
        // A write-only directory cannot be opened, and some network file systems sync no directory.
        Err(error)
            if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Creates `directory` and its missing ancestors, and makes their names durable.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// Renames a synced file. A power loss leaves either the old or the complete new file at
/// `output_path`, and the new one once this has returned.
pub(crate) fn rename_durably(path: &Path, output_path: &Path) -> io::Result<()> {
    fs::rename(path, output_path)?;
    sync_directory(&get_output_directory(output_path)?)
}

fn write_temporary_file(
    output_path: &Path,
    content: &[u8],
    mode: u32,
) -> io::Result<NamedTempFile> {
    let directory = get_output_directory(output_path)?;
    create_directory(&directory)?;
    let mut file = tempfile::Builder::new()
        .prefix(".mergemesh-")
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    file.write_all(content)?;
    file.as_file().sync_data().map(|()| file)
}

/// Replaces the file at `output_path` with `content`. The umask applies to `mode`.
pub fn replace_file(output_path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let mut file = write_temporary_file(output_path, content, mode)?;
    rename_durably(file.path(), output_path)?;
    file.disable_cleanup(true);
    Ok(())
}

/// Does what [`replace_file`] does, but fails with `AlreadyExists` instead of replacing a file.
pub fn create_file(output_path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    write_temporary_file(output_path, content, mode)?.persist_noclobber(output_path)?;
    sync_directory(&get_output_directory(output_path)?)
}
