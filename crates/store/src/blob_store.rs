//! The directory of bases and payloads.
//!
//! A file is created as `FILE_ID.partial`. Once it is verified it is fsynced, renamed to
//! `HASH.SIZE.FILE_ID`, and the directory is fsynced. So a final name proves complete, durable
//! content, and a [`BlobFile`] determines both names. Small blobs share one file instead; see [`Pack`].

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
};

use mergemesh_tensor::chunk::{ChunkSink, combine_chunk_hashes, hash_chunk};
use mergemesh_types::{BlobFile, BlobRef, Hash, MAX_BLOB_SIZE, count_chunks};

use crate::{
    BlobReader, BlobWriter, MAX_PACKED_SIZE, Reserve, TemporaryPath,
    blob_file::{append_chunk, read_chunk_hash, read_chunk_hashes, read_trailer},
    directory::{discard_cached_pages, sync_directory},
    pack::{Pack, SEGMENT_SIZE},
};

pub struct BlobStore {
    directory: PathBuf,
    reserve: Arc<Reserve>,
    pack: Arc<Pack>,
}

#[derive(Debug, Default)]
pub struct StoredFiles {
    pub durable: Vec<BlobFile>,
    pub partial: Vec<BlobFile>,
}

/// The file of a client's upload, whose hash is not known yet. Dropping it removes the file.
#[derive(Debug)]
pub struct Upload {
    destination: Destination,
    blob_size: u64,
    path: TemporaryPath,
    file_id: u64,
    written_chunks: Mutex<Vec<(u32, Hash)>>,
}

#[derive(Debug)]
enum Destination {
    File(BlobWriter),
    Pack(Arc<Pack>),
}

impl Upload {
    /// Describes the file under the provisional hash `key`.
    pub fn get_file(&self, key: Hash) -> BlobFile {
        BlobFile { blob: BlobRef { hash: key, size: self.blob_size }, file_id: self.file_id }
    }

    /// Returns the index and hash of each chunk written since the last call.
    pub fn take_written_chunks(&self) -> Vec<(u32, Hash)> {
        std::mem::take(&mut self.written_chunks.lock().unwrap_or_else(PoisonError::into_inner))
    }
    /// Returns the file, and the guard that still removes it.
    pub fn finish(self, blob: BlobRef) -> (BlobFile, TemporaryPath) {
        (BlobFile { blob, file_id: self.file_id }, self.path)
    }
}

impl ChunkSink for Upload {
    fn write_chunk(&self, index: u32, bytes: &[u8], chunk_hash: &Hash) -> io::Result<()> {
        match &self.destination {
            Destination::File(writer) => writer.write_chunk(index, bytes, chunk_hash)?,
            // The hash of a blob's only chunk is the blob's hash.
            Destination::Pack(pack) => return pack.stage_blob(self.file_id, chunk_hash, bytes),
        }
        self.written_chunks
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .push((index, *chunk_hash));
        Ok(())
    }
}

fn parse_final_name(name: &str) -> Option<BlobFile> {
    let mut parts = name.split('.');
    let hash = parts.next()?.parse().ok()?;
    let size = parts.next()?.parse().ok().filter(|size| *size <= MAX_BLOB_SIZE)?;
    let file_id = u64::from_str_radix(parts.next()?, 16).ok()?;
    parts.next().is_none().then_some(BlobFile { blob: BlobRef { hash, size }, file_id })
}

fn is_not_found<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

impl BlobStore {
    /// Lists the files, and removes those of interrupted uploads.
    pub fn open(directory: PathBuf, reserve: Arc<Reserve>) -> io::Result<(Self, StoredFiles)> {
        let (pack, durable) = Pack::open(directory.join("packed"))?;
        let mut files = StoredFiles { durable, partial: Vec::new() };
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(file) = parse_final_name(&name) {
                files.durable.push(file);
            } else if let Some(Ok(file_id)) =
                name.strip_suffix(".partial").map(|id| u64::from_str_radix(id, 16))
            {
                let file = File::open(entry.path()).inspect(discard_cached_pages);
                match file.and_then(|file| read_trailer(&file)) {
                    Ok(blob) => files.partial.push(BlobFile { blob, file_id }),
                    Err(_) => fs::remove_file(entry.path())?,
                }
            }
        }
        // The previous process may have been killed between a rename and this fsync.
        sync_directory(&directory)?;
        Ok((Self { directory, reserve, pack: Arc::new(pack) }, files))
    }

    fn get_partial_path(&self, file_id: u64) -> PathBuf {
        self.directory.join(format!("{file_id:016x}.partial"))
    }

    fn get_final_path(&self, BlobFile { blob, file_id }: BlobFile) -> PathBuf {
        self.directory.join(format!("{}.{}.{file_id:016x}", blob.hash, blob.size))
    }

    /// Tries the first name twice, so that a concurrent rename in either direction cannot hide the file.
    fn open_file(&self, file: BlobFile, is_writable: bool) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(is_writable);
        let open_partial = || options.open(self.get_partial_path(file.file_id));
        let result = open_partial();
        let result =
            if is_not_found(&result) { options.open(self.get_final_path(file)) } else { result };
        if is_not_found(&result) { open_partial() } else { result }
    }

    /// Returns whether a blob of `size` bytes can be packed now without I/O.
    pub fn can_pack(&self, size: u64) -> bool {
        size <= MAX_PACKED_SIZE && self.pack.has_free_slot()
    }

    /// Does what [`Self::create_file`] does if that needs no I/O, and returns whether it did.
    pub fn try_create_packed(&self, file: BlobFile) -> bool {
        file.blob.size <= MAX_PACKED_SIZE && self.pack.take_slot(file.file_id)
    }

    /// Returns whether the blob got a slot in the pack.
    fn create_packed(&self, file_id: u64, size: u64) -> bool {
        let grow_pack =
            || self.reserve.admit_payload(SEGMENT_SIZE as u64).and_then(|()| self.pack.grow());
        size <= MAX_PACKED_SIZE
            && (self.pack.take_slot(file_id) || grow_pack().is_ok() && self.pack.take_slot(file_id))
    }

    pub fn is_packed(&self, file: BlobFile) -> bool {
        file.blob.size <= MAX_PACKED_SIZE && self.pack.contains(file.file_id)
    }

    /// Returns, without I/O, whether the blob is packed, in memory, and stored under its hash.
    pub fn is_staged(&self, file: BlobFile) -> bool {
        file.blob.size <= MAX_PACKED_SIZE && self.pack.is_staged(file)
    }

    /// Deletes the blob without I/O if it is packed. [`Self::commit_pack`] then erases its bytes.
    pub fn try_delete_packed(&self, file: BlobFile) -> bool {
        file.blob.size <= MAX_PACKED_SIZE && self.pack.delete_blob(file.file_id)
    }

    /// Erases deleted blobs, and makes those of the packed `files` durable that still exist, with
    /// one fsync. After an error their content is unknown: delete them.
    pub fn commit_pack(&self, files: &[BlobFile]) -> io::Result<()> {
        self.pack.commit_blobs(&files.iter().map(|file| file.file_id).collect::<Vec<_>>())
    }

    /// Its space is not allocated in advance, so a slow client holds only what it has sent.
    pub fn create_upload(&self, blob_size: u64) -> io::Result<Upload> {
        self.reserve.admit_payload(blob_size)?;
        let file_id = rand::random();
        let (destination, path) = if self.create_packed(file_id, blob_size) {
            let path = TemporaryPath::for_packed_blob(self.pack.clone(), file_id);
            (Destination::Pack(self.pack.clone()), path)
        } else {
            let (writer, path) = BlobWriter::create(&self.get_partial_path(file_id), blob_size)?;
            (Destination::File(writer), path)
        };
        Ok(Upload { destination, blob_size, path, file_id, written_chunks: Mutex::default() })
    }

    pub fn create_file(&self, file: BlobFile) -> io::Result<()> {
        if self.create_packed(file.file_id, file.blob.size) {
            return Ok(());
        }
        self.reserve.admit_payload(file.blob.size)?;
        let (writer, path) =
            BlobWriter::create(&self.get_partial_path(file.file_id), file.blob.size)?;
        writer.allocate()?;
        writer.write_trailer(&file.blob.hash)?;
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
        BlobWriter { file: handle?, blob_size: file.blob.size }
            .write_chunk(index, bytes, chunk_hash)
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

    /// Defers the check of [`Self::open_reader`], which grows with the blob, to the first chunk read.
    pub fn open_lazy_reader(&self, file: BlobFile) -> io::Result<BlobReader> {
        if self.is_packed(file) {
            return self.open_reader(file);
        }
        Ok(BlobReader::new_lazy(self.open_file(file, false)?, file.blob))
    }

    /// Returns the indexes of the valid chunks, or `None` if the file is missing. All chunks are
    /// listed only if the blob matches its hash.
    pub fn scan_file(&self, file: BlobFile) -> Option<Vec<u32>> {
        if self.is_packed(file) {
            return Some(self.pack.read_blob(file).map(|_| vec![0]).unwrap_or_default());
        }
        let BlobRef { hash, size } = file.blob;
        let handle = self.open_file(file, false);
        if is_not_found(&handle) {
            return None;
        }
        let Ok(handle) = handle else { return Some(Vec::new()) };
        let mut buffer = Vec::new();
        let mut compute_hash = |index| {
            buffer.clear();
            append_chunk(&handle, size, index, &mut buffer)
                .ok()
                .map(|()| hash_chunk(size, index, &buffer))
        };
        let stored_hashes = read_chunk_hashes(&handle, size).unwrap_or_default();
        let actual_hashes: Vec<_> = (0..count_chunks(size)).map(&mut compute_hash).collect();
        let complete_hashes: Option<Vec<Hash>> = actual_hashes.iter().copied().collect();
        match complete_hashes {
            // The bytes are intact, and may be the last copy: repair the table from them.
            Some(hashes) if combine_chunk_hashes(&hashes) == hash => {
                let is_usable =
                    hashes == stored_hashes || self.write_chunk_hashes(file, &hashes).is_ok();
                Some((0..hashes.len() as u32).filter(|_| is_usable).collect())
            }
            // Consistent chunks of some other blob.
            Some(hashes) if hashes == stored_hashes => Some(Vec::new()),
            _ => {
                let pairs = actual_hashes.into_iter().zip(stored_hashes).zip(0..);
                Some(
                    pairs
                        .filter(|((actual, stored), _)| *actual == Some(*stored))
                        .map(|pair| pair.1)
                        .collect(),
                )
            }
        }
    }

    fn write_chunk_hashes(&self, file: BlobFile, chunk_hashes: &[Hash]) -> io::Result<()> {
        tracing::warn!(blob = %file.blob.hash, "repairing the chunk hashes of a payload file");
        let table: Vec<u8> = chunk_hashes.iter().flat_map(|hash| hash.0).collect();
        let handle = self.open_file(file, true)?;
        handle.write_all_at(&table, file.blob.size).and_then(|()| handle.sync_data())
    }

    /// Starts writing the file's chunks to the disk, which shortens a later [`Self::sync_file`]. That
    /// call still reports any error, since this one waits for no result.
    pub fn start_writeback(&self, file: BlobFile) {
        if let Ok(handle) = self.open_file(file, false) {
            let size = file.blob.size as i64;
            // SAFETY: the descriptor is open, and the call reads no memory.
            unsafe {
                libc::sync_file_range(handle.as_raw_fd(), 0, size, libc::SYNC_FILE_RANGE_WRITE)
            };
        }
    }

    /// Makes a verified file durable. After an error its content is unknown: scan or delete it.
    pub fn sync_file(&self, file: BlobFile) -> io::Result<()> {
        if self.is_packed(file) {
            return self.commit_pack(&[file]);
        }
        // A file that was created under an upload's key has that key in its trailer.
        let writer = BlobWriter { file: self.open_file(file, true)?, blob_size: file.blob.size };
        writer.write_trailer(&file.blob.hash)?;
        writer.file.sync_all().inspect_err(|_| discard_cached_pages(&writer.file))?;
        let final_path = self.get_final_path(file);
        let result = fs::rename(self.get_partial_path(file.file_id), &final_path);
        // A file that was synced before has its final name already.
        if !(is_not_found(&result) && final_path.exists()) {
            result?;
        }
        sync_directory(&self.directory)
    }

    /// Makes an upload durable, and returns the guard that removes it under its new name.
    pub fn sync_upload(
        &self,
        file: BlobFile,
        partial_path: TemporaryPath,
    ) -> io::Result<TemporaryPath> {
        let final_path = if self.is_packed(file) {
            partial_path
        } else {
            TemporaryPath::new(self.get_final_path(file))
        };
        self.sync_file(file).map(|()| final_path)
    }

    pub fn delete_file(&self, file: BlobFile) -> io::Result<()> {
        if self.try_delete_packed(file) {
            return self.commit_pack(&[]);
        }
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

#[cfg(test)]
mod tests {
    use std::path::Path;

    use mergemesh_tensor::ChunkSource;
    use mergemesh_types::CHUNK_SIZE;

    use super::*;

    fn open_store(directory: &Path) -> (BlobStore, StoredFiles) {
        let reserve = Arc::new(Reserve::open(&directory.join("reserve")).unwrap());
        BlobStore::open(directory.to_owned(), reserve).unwrap()
    }

    /// Creates a blob of three chunks, and writes those in `indexes`.
    fn write_blob(store: &BlobStore, indexes: &[u32]) -> BlobFile {
        let bytes: Vec<u8> = (0..2 * CHUNK_SIZE + 1).map(|offset| (offset % 251) as u8).collect();
        let blob = BlobRef { hash: Hash::hash_bytes(&bytes), size: bytes.len() as u64 };
        let file = BlobFile { blob, file_id: 7 };
        store.create_file(file).unwrap();
        for &index in indexes {
            let chunk = bytes.chunks(CHUNK_SIZE).nth(index as usize).unwrap();
            store.write_chunk(file, index, chunk, &hash_chunk(blob.size, index, chunk)).unwrap();
        }
        file
    }

    #[test]
    fn resumes_a_transfer_and_drops_an_interrupted_upload() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = open_store(directory.path());
        let file = write_blob(&store, &[2, 0]);
        store.create_upload(MAX_PACKED_SIZE + 1).unwrap().path.keep_file();
        let (store, files) = open_store(directory.path());
        assert_eq!((files.durable, files.partial), (vec![], vec![file]));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
        assert_eq!(store.scan_file(file), Some(vec![0, 2]));
        assert!(store.open_reader(file).is_err());
    }

    #[test]
    fn lists_a_synced_file_as_durable_until_it_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = open_store(directory.path());
        let file = write_blob(&store, &[0, 1, 2]);
        store.sync_file(file).unwrap();
        assert_eq!(open_store(directory.path()).1.durable, [file]);
        store.open_reader(file).unwrap().verify().unwrap();
        store.delete_file(file).unwrap();
        assert_eq!(store.scan_file(file), None);
        assert!(store.sync_file(file).is_err());
    }

    #[test]
    fn a_repair_takes_the_final_name_away_but_a_repeated_chunk_does_not() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = open_store(directory.path());
        let file = write_blob(&store, &[0, 1, 2]);
        store.sync_file(file).unwrap();
        let mut bytes = Vec::new();
        let chunk_hash = store.append_unverified_chunk(file, 0, &mut bytes).unwrap();
        store.write_chunk(file, 0, &bytes, &chunk_hash).unwrap();
        assert_eq!(open_store(directory.path()).1.durable, [file]);

        store.open_file(file, true).unwrap().write_all_at(&[255], 0).unwrap();
        store.write_chunk(file, 0, &bytes, &chunk_hash).unwrap();
        assert_eq!(open_store(directory.path()).1.partial, [file]);
        store.sync_file(file).unwrap();
        assert_eq!(open_store(directory.path()).1.durable, [file]);
        store.open_reader(file).unwrap().verify().unwrap();
    }

    #[test]
    fn reports_a_corrupt_chunk_and_repairs_a_corrupt_table() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = open_store(directory.path());
        let file = write_blob(&store, &[0, 1, 2]);
        let handle = store.open_file(file, true).unwrap();
        handle.write_all_at(&[0; 4], file.blob.size).unwrap();
        assert!(store.open_reader(file).is_err());
        assert_eq!(store.scan_file(file), Some(vec![0, 1, 2]));

        handle.write_all_at(&[255], CHUNK_SIZE as u64).unwrap();
        let reader = store.open_reader(file).unwrap();
        assert_eq!(
            reader.read_chunk(1, &mut Vec::new()).unwrap_err().kind(),
            io::ErrorKind::InvalidData
        );
        assert_eq!(store.scan_file(file), Some(vec![0, 2]));
    }
}
