//! The directory of bases and payloads.
//!
//! A file is created as `FILE_ID.partial`. Once it is verified it is fsynced, renamed to
//! `HASH.SIZE.FILE_ID`, and the directory is fsynced. So a final name proves complete, durable
//! content, and a [`BlobFile`] determines both names. The name of an encoded blob
//! ends with its payload and its dependencies. Small blobs share one file instead; see [`Pack`].

mod growing;
pub(crate) mod names;
mod packed;
mod prefault;
mod scan;
#[cfg(test)]
mod tests;
mod unsynced;
mod upload;
mod writeback;

use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use mergemesh_tensor::ChunkSink;
use mergemesh_types::{BlobFile, Hash, StoredBlob};
use parking_lot::Mutex;
pub use prefault::PrefaultedPages;
pub use scan::FileScan;
pub(crate) use unsynced::UnsyncedFiles;
pub use upload::Upload;

use self::names::{format_final_name, parse_final_name};
use crate::{
    BlobReader, BlobWriter, Purpose, Reserve, TemporaryPath,
    blob_file::{append_chunk, read_chunk_hash, read_trailer},
    directory::{discard_cached_pages, sync_directory},
    pack::Pack,
};

pub struct BlobStore {
    directory: PathBuf,
    reserve: Arc<Reserve>,
    pack: Arc<Pack>,
    unsynced: Arc<UnsyncedFiles>,
    pub prefaulted: Arc<PrefaultedPages>,
    /// The partial files whose trailers have given a read error at each attempt since the start.
    unreadable_ids: Mutex<Vec<u64>>,
}

#[derive(Debug, Default)]
pub struct StoredFiles {
    pub durable: Vec<BlobFile>,
    /// Those of `durable` whose size or chunk hashes are wrong.
    pub damaged: Vec<BlobFile>,
    pub partial: Vec<BlobFile>,
}

fn is_not_found<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Returns whether `result` says nothing about a file's content, unlike a wrong hash or a short file.
fn is_io_error<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.raw_os_error().is_some())
}

/// Finds a truncated, zeroed or misplaced file without reading its chunks, which the scrub does.
fn check_final_file(path: &Path, blob: StoredBlob) -> io::Result<()> {
    let file = File::open(path)?;
    let trailer = read_trailer(&file);
    if is_io_error(&trailer) {
        return trailer.map(drop);
    } else if trailer.ok() != Some(blob) {
        // A repair renames the file, and only its trailer then names it at the next start.
        let file = File::options().write(true).open(path)?;
        BlobWriter::for_file(file, blob.size).write_trailer_of(blob.form, &blob.hash)?;
    }
    BlobReader::new(file, blob).map(drop)
}

impl BlobStore {
    /// Lists the files, and removes those of interrupted uploads.
    pub fn open(directory: PathBuf, reserve: Arc<Reserve>) -> io::Result<(Self, StoredFiles)> {
        let (pack, durable) = Pack::open(directory.join("packed"))?;
        let mut files = StoredFiles { durable, ..StoredFiles::default() };
        let mut partial_ids = Vec::new();
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(file) = parse_final_name(&name) {
                files.durable.push(file);
                if check_final_file(&entry.path(), file.blob).is_err() {
                    files.damaged.push(file);
                }
            } else if let Some(Ok(file_id)) =
                name.strip_suffix(".partial").map(|id| u64::from_str_radix(id, 16))
            {
                partial_ids.push(file_id);
            }
        }
        let (unsynced, prefaulted) =
            (Arc::default(), Arc::new(PrefaultedPages::new(directory.clone())));
        let (pack, unreadable_ids) = (Arc::new(pack), Mutex::default());
        let store = Self { directory, reserve, pack, unsynced, prefaulted, unreadable_ids };
        // A backup that was copied twice has both names of a file. Each operation takes them for one
        // file, so deleting the earlier copy later would delete the complete one too.
        let durable_ids: HashSet<_> = files.durable.iter().map(|file| file.file_id).collect();
        for file_id in partial_ids {
            if durable_ids.contains(&file_id) {
                fs::remove_file(store.get_partial_path(file_id))?;
            } else {
                files.partial.extend(store.identify_partial_file(file_id));
            }
        }
        // The previous process may have been killed between a rename and this fsync.
        sync_directory(&store.directory)?;
        Ok((store, files))
    }

    /// Reads the trailer of a partial file of an earlier process, and removes a file that has none. One with a
    /// read error may be a replica's copy under repair, and waits for [`Self::retry_unreadable_files`].
    fn identify_partial_file(&self, file_id: u64) -> Option<BlobFile> {
        let path = self.get_partial_path(file_id);
        let file = File::open(&path).inspect(discard_cached_pages);
        let trailer = file.and_then(|file| read_trailer(&file));
        let is_pending = match &trailer {
            Ok(_) => false,
            Err(_) if is_io_error(&trailer) => !is_not_found(&trailer),
            Err(_) => fs::remove_file(path).is_err(),
        };
        self.unreadable_ids.lock().extend(is_pending.then_some(file_id));
        trailer.ok().map(|blob| BlobFile { blob, file_id })
    }

    /// Returns whether a read error has kept a file out of the [`StoredFiles`] until now.
    pub fn has_unreadable_files(&self) -> bool {
        !self.unreadable_ids.lock().is_empty() || self.pack.has_unreadable_slots()
    }

    /// Returns those files that have become readable. Each needs a scan and an fsync.
    pub fn retry_unreadable_files(&self) -> Vec<BlobFile> {
        let file_ids = std::mem::take(&mut *self.unreadable_ids.lock());
        let files = file_ids.into_iter().filter_map(|id| self.identify_partial_file(id));
        files.chain(self.pack.retry_unreadable_slots()).collect()
    }

    fn get_partial_path(&self, file_id: u64) -> PathBuf {
        self.directory.join(format!("{file_id:016x}.partial"))
    }

    fn get_final_path(&self, file: BlobFile) -> PathBuf {
        self.directory.join(format_final_name(file))
    }

    /// Tries the first name twice, so that a concurrent rename in either direction cannot hide the file.
    fn open_file(&self, file: BlobFile, is_writable: bool) -> io::Result<File> {
        self.seal_growing_file(file)?;
        let mut options = File::options();
        options.read(true).write(is_writable);
        let open_partial = || options.open(self.get_partial_path(file.file_id));
        let result = open_partial();
        let result =
            if is_not_found(&result) { options.open(self.get_final_path(file)) } else { result };
        if is_not_found(&result) { open_partial() } else { result }
    }

    /// Opens a file that has not been synced yet, for unverified reads. Its bytes start at offset 0.
    pub fn open_partial_file(&self, file_id: u64) -> io::Result<File> {
        File::open(self.get_partial_path(file_id))
    }

    fn allocate_partial_file(
        &self,
        file_id: u64,
        size: u64,
    ) -> io::Result<(BlobWriter, TemporaryPath)> {
        self.reserve.create_blob_file(Purpose::Payload, &self.get_partial_path(file_id), size)
    }

    pub fn create_file(&self, file: BlobFile) -> io::Result<()> {
        if file.blob.is_growing() {
            return self.create_growing_file(file.file_id).map(TemporaryPath::keep_file);
        } else if file.blob.is_canonical() && self.create_packed(file.file_id, file.blob.size) {
            return Ok(());
        }
        let (writer, path) = self.allocate_partial_file(file.file_id, file.blob.size)?;
        writer.write_trailer_of(file.blob.form, &file.blob.hash)?;
        self.unsynced.keep_descriptor(file.file_id, &writer.file);
        path.keep_file();
        Ok(())
    }

    pub fn write_chunk(
        &self,
        file: BlobFile,
        index: u32,
        bytes: &[u8],
        chunk_hash: &Hash,
    ) -> io::Result<()> {
        if self.is_packed(file) {
            return self.pack.stage_blob(file.file_id, chunk_hash, bytes);
        }
        self.prefaulted.release_chunk_pages(index, bytes);
        if file.blob.is_growing() {
            return self.write_growing_chunk(file.file_id, index, bytes, chunk_hash);
        }
        self.seal_growing_file(file)?;
        let partial_path = self.get_partial_path(file.file_id);
        let open_partial = || File::options().write(true).open(&partial_path);
        let mut handle = open_partial();
        if is_not_found(&handle) {
            // A hedged request may deliver a chunk again after the file's fsync.
            let mut stored_bytes = Vec::new();
            let stored_hash = self.append_unverified_chunk(file, index, &mut stored_bytes);
            if stored_hash.is_ok_and(|hash| hash == *chunk_hash) && stored_bytes == bytes {
                return Ok(());
            }
            // A repair takes the final name away until the next fsync. Another one may have done so.
            let _ = fs::rename(self.get_final_path(file), &partial_path);
            handle = open_partial();
        }
        BlobWriter::for_file(handle?, file.blob.size).write_chunk(index, bytes, chunk_hash)
    }

    /// Appends a chunk to `buffer`, and returns its stored hash. The receiver does the verification.
    pub fn append_unverified_chunk(
        &self,
        file: BlobFile,
        index: u32,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Hash> {
        if self.is_packed(file) {
            buffer.extend(self.pack.read_blob(file)?);
            return Ok(file.blob.hash);
        } else if file.blob.is_growing() {
            return self.append_growing_chunk(file.file_id, index, buffer);
        }
        let handle = self.open_file(file, false)?;
        append_chunk(&handle, file.blob.size, index, buffer)?;
        read_chunk_hash(&handle, file.blob.size, index)
    }

    /// Fails unless the stored chunk hashes combine into the blob's hash.
    pub fn open_reader(&self, file: BlobFile) -> io::Result<BlobReader> {
        if self.is_packed(file) {
            return Ok(BlobReader::from_verified_bytes(self.pack.read_blob(file)?, file.blob));
        }
        BlobReader::new(self.open_file(file, false)?, file.blob)
    }

    /// Does the check of [`Self::open_reader`], and makes the next start find the blob.
    pub fn check_file(&self, file: BlobFile) -> io::Result<()> {
        self.open_reader(file)?;
        if self.is_packed(file) { Ok(()) } else { self.label_file(file).map(drop) }
    }

    /// Writes the blob's hash into the trailer, which has an upload's key if the transfer began
    /// under one. Returns the open file.
    fn label_file(&self, file: BlobFile) -> io::Result<File> {
        let writer = BlobWriter::for_file(self.open_file(file, true)?, file.blob.size);
        if read_trailer(&writer.file).ok() != Some(file.blob) {
            writer.write_trailer_of(file.blob.form, &file.blob.hash)?;
        }
        Ok(writer.file)
    }

    /// Defers the check of [`Self::open_reader`], which grows with the blob, to the first chunk read.
    pub fn open_lazy_reader(&self, file: BlobFile) -> io::Result<BlobReader> {
        if self.is_packed(file) {
            return self.open_reader(file);
        }
        Ok(BlobReader::new_lazy(self.open_file(file, false)?, file.blob))
    }

    /// Starts writing the file's chunks to the disk, which shortens a later [`Self::sync_file`]. That
    /// call still reports any error, since this one waits for no result.
    pub fn start_writeback(&self, file: BlobFile) {
        if let Ok(handle) = self.open_file(file, false) {
            writeback::start_writeback(&handle, file.blob.size);
        }
    }

    /// Makes a verified file durable. After an error its content is unknown: scan or delete it.
    pub fn sync_file(&self, file: BlobFile) -> io::Result<()> {
        if self.is_packed(file) {
            return self.commit_pack(&[file]);
        }
        self.seal_growing_file(file)?;
        let first_descriptor = self.unsynced.remove_file(file.file_id);
        let handle = self.label_file(file)?;
        let result =
            writeback::sync_in_steps(first_descriptor.as_ref().unwrap_or(&handle), file.blob.size);
        result.inspect_err(|_| discard_cached_pages(&handle))?;
        let (partial_path, final_path) =
            (self.get_partial_path(file.file_id), self.get_final_path(file));
        // A newer descriptor may not have seen a writeback error, so the disk's bytes decide.
        if first_descriptor.is_none() && partial_path.try_exists()? {
            discard_cached_pages(&handle);
            BlobReader::new(handle, file.blob)?.verify()?;
        }
        let result = fs::rename(partial_path, &final_path);
        // A file that was synced before has its final name already.
        if !(is_not_found(&result) && final_path.exists()) {
            result?;
        }
        sync_directory(&self.directory)
    }

    pub fn delete_file(&self, file: BlobFile) -> io::Result<()> {
        if self.try_delete_packed(file) {
            return self.commit_pack(&[]);
        }
        self.unsynced.remove_file(file.file_id);
        let partial_path = self.get_partial_path(file.file_id);
        for path in [&partial_path, &self.get_final_path(file), &partial_path] {
            let result = fs::remove_file(path);
            if !is_not_found(&result) {
                result?;
            }
        }
        Ok(())
    }
}
