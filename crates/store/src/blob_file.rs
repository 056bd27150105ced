//! The file of one blob: its bytes, then the hash of each chunk, then a trailer with the blob's hash
//! and size. A chunk can thus be verified alone, also in a file that is incomplete. The trailer of an
//! encoded blob starts with its payload, its base and, if it is chained, its reference.

mod copy;

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use mergemesh_tensor::chunk::{ChunkSink, ChunkSource, combine_chunk_hashes, hash_chunk};
use mergemesh_types::{
    BlobRef, Hash, MAX_BLOB_SIZE, StoredBlob, StoredForm, count_chunks, defects::Defect,
    get_chunk_range,
};

use crate::{blob_store::UnsyncedFiles, pack::Pack, reserve::allocate_file};

const HASH_SIZE: u64 = 32;
/// Of a hash and a size. An encoded blob's trailer has three such entries, and a chained one's four.
const TRAILER_SIZE: u64 = HASH_SIZE + 8;
const NO_BASE: BlobRef = BlobRef { hash: Hash([0; 32]), size: 0 };

fn get_hash_offset(blob_size: u64, index: u32) -> u64 {
    blob_size + u64::from(index) * HASH_SIZE
}

fn get_trailer_offset(blob_size: u64) -> u64 {
    get_hash_offset(blob_size, count_chunks(blob_size))
}

/// Returns the size of the file of a canonical blob of `blob_size` bytes.
pub fn get_file_size(blob_size: u64) -> u64 {
    get_trailer_offset(blob_size) + TRAILER_SIZE
}

fn describe_corruption(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Fails with [`io::ErrorKind::InvalidData`] unless `bytes`, chunk `index` of `blob`, have `expected_hash`.
pub fn verify_chunk(
    blob: BlobRef,
    index: u32,
    bytes: &[u8],
    expected_hash: &Hash,
) -> io::Result<()> {
    if hash_chunk(blob.size, index, bytes) != *expected_hash
        && !Defect::SkipReadVerification.is_active()
    {
        return Err(describe_corruption(format!("chunk {index} of blob {} is corrupt", blob.hash)));
    }
    Ok(())
}

fn read_trailer_entry(file: &File, offset: u64) -> io::Result<BlobRef> {
    let (mut hash, mut size) = (Hash::default(), [0; 8]);
    file.read_exact_at(&mut hash.0, offset)?;
    file.read_exact_at(&mut size, offset + HASH_SIZE)?;
    Ok(BlobRef { hash, size: u64::from_le_bytes(size) })
}

pub(crate) fn read_trailer(file: &File) -> io::Result<StoredBlob> {
    let offset = file.metadata()?.len().saturating_sub(TRAILER_SIZE);
    let BlobRef { hash, size } = read_trailer_entry(file, offset)?;
    let start =
        (size <= MAX_BLOB_SIZE && hash != Hash::default()).then(|| get_trailer_offset(size));
    let form = match start {
        Some(start) if start == offset => StoredForm::Canonical,
        Some(start) if start + 2 * TRAILER_SIZE == offset => StoredForm::Encoded {
            payload: read_trailer_entry(file, start)?,
            base: Some(read_trailer_entry(file, start + TRAILER_SIZE)?)
                .filter(|base| *base != NO_BASE),
        },
        Some(start) if start + 3 * TRAILER_SIZE == offset => StoredForm::Chained {
            payload: read_trailer_entry(file, start)?,
            base: read_trailer_entry(file, start + TRAILER_SIZE)?,
            reference: read_trailer_entry(file, start + 2 * TRAILER_SIZE)?,
        },
        _ => return Err(describe_corruption("the file has no trailer".to_owned())),
    };
    Ok(StoredBlob { hash, size, form })
}

pub(crate) fn read_chunk_hashes(file: &File, blob_size: u64) -> io::Result<Vec<Hash>> {
    let mut table = vec![[0; HASH_SIZE as usize]; count_chunks(blob_size) as usize];
    file.read_exact_at(table.as_flattened_mut(), blob_size)?;
    Ok(table.into_iter().map(Hash).collect())
}

pub(crate) fn read_chunk_hash(file: &File, blob_size: u64, index: u32) -> io::Result<Hash> {
    let mut hash = Hash::default();
    file.read_exact_at(&mut hash.0, get_hash_offset(blob_size, index)).map(|()| hash)
}

/// Appends the unverified bytes of a chunk to `buffer`.
pub(crate) fn append_chunk(
    file: &File,
    blob_size: u64,
    index: u32,
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    let mut range = get_chunk_range(blob_size, index);
    buffer.reserve((range.end - range.start) as usize);
    // Reading into spare capacity avoids zeroing the buffer first.
    while !range.is_empty() {
        let spare = &mut buffer.spare_capacity_mut()[..(range.end - range.start) as usize];
        let read_size = match rustix::io::pread(file, spare, range.start) {
            Ok(([], _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok((initialized, _)) => initialized.len(),
            Err(rustix::io::Errno::INTR) => continue,
            Err(error) => return Err(error.into()),
        };
        // SAFETY: `pread` initialized the first `read_size` bytes of the spare capacity.
        unsafe { buffer.set_len(buffer.len() + read_size) };
        range.start += read_size as u64;
    }
    Ok(())
}

/// Removes its file when dropped.
#[derive(Debug)]
pub struct TemporaryPath(Option<Location>);

#[derive(Debug)]
enum Location {
    File(PathBuf),
    /// The file's space is free only when its descriptor is closed too.
    Upload(PathBuf, Arc<UnsyncedFiles>, u64),
    Pack(Arc<Pack>, u64),
}

impl TemporaryPath {
    pub fn new(path: PathBuf) -> Self {
        Self(Some(Location::File(path)))
    }

    pub(crate) fn for_packed_blob(pack: Arc<Pack>, file_id: u64) -> Self {
        Self(Some(Location::Pack(pack, file_id)))
    }

    pub(crate) fn with_descriptor(mut self, unsynced: Arc<UnsyncedFiles>, file_id: u64) -> Self {
        Self(self.0.take().map(|location| match location {
            Location::File(path) => Location::Upload(path, unsynced, file_id),
            other => other,
        }))
    }

    /// Returns `None` for an upload or a packed blob.
    pub fn get_path(&self) -> Option<&Path> {
        if let Some(Location::File(path)) = &self.0 { Some(path) } else { None }
    }

    pub fn keep_file(mut self) {
        self.0 = None;
    }
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        match &self.0 {
            Some(Location::File(path)) => drop(fs::remove_file(path)),
            Some(Location::Upload(path, unsynced, file_id)) => {
                unsynced.remove_file(*file_id);
                drop(fs::remove_file(path));
            }
            Some(Location::Pack(pack, file_id)) => drop(pack.delete_blob(*file_id)),
            None => {}
        }
    }
}

/// Writes chunks in any order.
#[derive(Debug)]
pub struct BlobWriter {
    pub(crate) file: File,
    pub(crate) blob_size: u64,
}

impl BlobWriter {
    pub(crate) fn for_file(file: File, blob_size: u64) -> Self {
        Self { file, blob_size }
    }

    /// Creates a file that is removed unless its [`TemporaryPath`] is kept.
    pub fn create(path: &Path, blob_size: u64) -> io::Result<(Self, TemporaryPath)> {
        let file = File::options().read(true).write(true).create_new(true).open(path)?;
        Ok((Self::for_file(file, blob_size), TemporaryPath::new(path.to_owned())))
    }

    /// Opens the allocated file of another blob of `blob_size` bytes, unless it has a second name.
    pub fn overwrite(path: &Path, blob_size: u64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        let metadata = file.metadata()?;
        if metadata.nlink() != 1 || metadata.len() != get_file_size(blob_size) {
            let message = format!("{} has another size or a hard link", path.display());
            return Err(io::Error::other(message));
        }
        Ok(Self::for_file(file, blob_size))
    }

    /// Allocates the whole file, so that later writes cannot find the disk full.
    pub fn allocate(&self) -> io::Result<()> {
        allocate_file(&self.file, 0..get_file_size(self.blob_size))
    }

    /// Writes the trailer of a canonical blob.
    pub fn write_trailer(&self, blob_hash: &Hash) -> io::Result<()> {
        self.write_trailer_of(StoredForm::Canonical, blob_hash)
    }

    pub(crate) fn write_trailer_of(&self, form: StoredForm, blob_hash: &Hash) -> io::Result<()> {
        let mut entries = match form {
            StoredForm::Canonical | StoredForm::Growing => Vec::new(),
            StoredForm::Encoded { payload, base } => vec![payload, base.unwrap_or(NO_BASE)],
            StoredForm::Chained { payload, base, reference } => vec![payload, base, reference],
        };
        entries.push(BlobRef { hash: *blob_hash, size: self.blob_size });
        let encode_entry =
            |entry: &BlobRef| [&entry.hash.0[..], &entry.size.to_le_bytes()].concat();
        let trailer: Vec<u8> = entries.iter().flat_map(encode_entry).collect();
        self.file.write_all_at(&trailer, get_trailer_offset(self.blob_size))
    }

    pub fn into_reader(self, blob_hash: Hash) -> io::Result<BlobReader> {
        let payload = BlobRef { hash: blob_hash, size: self.blob_size };
        BlobReader::new(self.file, StoredBlob::for_payload(payload))
    }

    /// Takes the hashes of all chunks from the caller. Reads of those that the file lacks fail.
    pub fn into_partial_reader(self, blob_hash: Hash, chunk_hashes: Vec<Hash>) -> BlobReader {
        let blob = StoredBlob::for_payload(BlobRef { hash: blob_hash, size: self.blob_size });
        BlobReader { chunk_hashes: chunk_hashes.into(), ..BlobReader::new_lazy(self.file, blob) }
    }

    /// Returns whether chunk `index` was written with `chunk_hash`, also for the overwritten blob.
    pub fn has_chunk(&self, index: u32, chunk_hash: &Hash) -> bool {
        read_chunk_hash(&self.file, self.blob_size, index).is_ok_and(|hash| hash == *chunk_hash)
    }

    pub fn append_unverified_chunk(&self, index: u32, buffer: &mut Vec<u8>) -> io::Result<()> {
        append_chunk(&self.file, self.blob_size, index, buffer)
    }
}

impl ChunkSink for BlobWriter {
    fn write_chunk(&self, index: u32, bytes: &[u8], chunk_hash: &Hash) -> io::Result<()> {
        self.file.write_all_at(bytes, get_chunk_range(self.blob_size, index).start)?;
        self.file.write_all_at(&chunk_hash.0, get_hash_offset(self.blob_size, index))
    }
}

/// Reads a complete blob. Every chunk that it returns matches the blob's hash.
#[derive(Debug)]
pub struct BlobReader {
    content: Content,
    blob: StoredBlob,
    chunk_hashes: OnceLock<Vec<Hash>>,
}

#[derive(Debug)]
enum Content {
    File(File),
    /// The verified bytes of a packed blob.
    Memory(Vec<u8>),
}

impl BlobReader {
    pub(crate) fn new(file: File, blob: StoredBlob) -> io::Result<Self> {
        let reader = Self::new_lazy(file, blob);
        reader.load_chunk_hashes()?;
        Ok(reader)
    }

    pub(crate) fn new_lazy(file: File, blob: StoredBlob) -> Self {
        Self { content: Content::File(file), blob, chunk_hashes: OnceLock::new() }
    }

    pub fn load_chunk_hashes(&self) -> io::Result<&[Hash]> {
        if let Some(chunk_hashes) = self.chunk_hashes.get() {
            return Ok(chunk_hashes);
        }
        let Content::File(file) = &self.content else { unreachable!("a packed blob has its hash") };
        let (blob, chunk_hashes) = (self.blob, read_chunk_hashes(file, self.blob.size)?);
        if combine_chunk_hashes(&chunk_hashes) != blob.hash {
            return Err(describe_corruption(format!(
                "the chunk hashes of blob {} are corrupt",
                blob.hash
            )));
        }
        Ok(self.chunk_hashes.get_or_init(|| chunk_hashes))
    }

    pub(crate) fn from_verified_bytes(bytes: Vec<u8>, blob: StoredBlob) -> Self {
        Self { content: Content::Memory(bytes), blob, chunk_hashes: vec![blob.hash].into() }
    }

    pub fn get_blob(&self) -> StoredBlob {
        self.blob
    }

    /// Returns `None` for a packed blob.
    pub(crate) fn get_file(&self) -> Option<&File> {
        if let Content::File(file) = &self.content { Some(file) } else { None }
    }

    /// Makes the next reads use the disk.
    pub fn evict_cached_pages(&self) {
        if let Content::File(file) = &self.content {
            crate::evict_stale_pages(file, 0..self.blob.size);
        }
    }

    /// Reads every chunk from the disk, and fails at the first that is corrupt.
    pub fn verify(&self) -> io::Result<()> {
        self.evict_cached_pages();
        let mut buffer = Vec::new();
        (0..count_chunks(self.blob.size))
            .try_for_each(|index| self.read_chunk(index, &mut buffer).map(drop))
    }
}

impl ChunkSource for BlobReader {
    fn get_size(&self) -> u64 {
        self.blob.size
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let expected_hash =
            self.load_chunk_hashes()?.get(index as usize).ok_or(io::ErrorKind::InvalidInput)?;
        buffer.clear();
        match &self.content {
            Content::File(file) => append_chunk(file, self.blob.size, index, buffer)?,
            Content::Memory(bytes) => {
                buffer.extend_from_slice(bytes);
                return Ok(buffer);
            }
        }
        let blob = BlobRef { hash: self.blob.hash, size: self.blob.size };
        verify_chunk(blob, index, buffer, expected_hash)?;
        Ok(buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        match &self.content {
            Content::File(file) => file.read_exact_at(target, offset),
            Content::Memory(bytes) => {
                io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), target)
            }
        }
    }
}
