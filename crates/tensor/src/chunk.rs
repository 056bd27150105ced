//! Chunk hashes. A chunk is a subtree of its blob's BLAKE3 tree, so chunks are hashed once, in any
//! order and on any thread, and their hashes combine into the plain BLAKE3 hash of the blob.

use std::{io, ops::Range};

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use mergemesh_types::{CHUNK_SIZE, Hash, count_chunks, get_chunk_range};

/// Reads the chunks of one blob.
pub trait ChunkSource: Send + Sync {
    fn get_size(&self) -> u64;

    /// Returns chunk `index`, either borrowed from `self` or read into `buffer`. A source with
    /// stored hashes verifies the bytes, and reports a mismatch as [`io::ErrorKind::InvalidData`].
    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]>;

    /// Fills `target` with the bytes from `offset` on. A source may skip its verification here, so
    /// the caller must check the bytes in another way.
    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + target.len() as u64;
        visit_ranges(self, [((), range)], &mut Vec::new(), |(), offset, piece| {
            target[offset as usize..][..piece.len()].copy_from_slice(piece);
            Ok(())
        })
    }
}

/// Receives the chunks of one blob, in any order and from any thread.
pub trait ChunkSink: Send + Sync {
    /// `chunk_hash` is the result of [`hash_chunk`] for `bytes`.
    fn write_chunk(&self, index: u32, bytes: &[u8], chunk_hash: &Hash) -> io::Result<()>;
}

impl ChunkSource for Vec<u8> {
    fn get_size(&self) -> u64 {
        self.len() as u64
    }

    fn read_chunk<'a>(&'a self, index: u32, _buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let range = get_chunk_range(self.get_size(), index);
        Ok(&self[range.start as usize..range.end as usize])
    }
}

/// Implements [`ChunkSource::read_chunk`] for a source that has its own `read_unverified`.
pub fn fill_chunk<'a>(
    source: &impl ChunkSource,
    index: u32,
    buffer: &'a mut Vec<u8>,
) -> io::Result<&'a [u8]> {
    let range = get_chunk_range(source.get_size(), index);
    buffer.resize((range.end - range.start) as usize, 0);
    source.read_unverified(range.start, buffer)?;
    Ok(buffer)
}

/// Reads chunk `index` of `source`, and reports a wrong length as [`io::ErrorKind::InvalidData`].
pub fn read_whole_chunk<'a>(
    source: &'a (impl ChunkSource + ?Sized),
    index: u32,
    buffer: &'a mut Vec<u8>,
) -> io::Result<&'a [u8]> {
    let range = get_chunk_range(source.get_size(), index);
    let bytes = source.read_chunk(index, buffer)?;
    if bytes.len() as u64 != range.end - range.start {
        let message = format!("chunk {index} has {} bytes, expected range {range:?}", bytes.len());
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(bytes)
}

/// Calls `visit(tag, offset_in_range, bytes)` for each tagged byte range of `source`, in pieces that
/// end at chunk boundaries. Ranges in ascending order read each chunk once.
pub fn visit_ranges<T, E: From<io::Error>>(
    source: &(impl ChunkSource + ?Sized),
    ranges: impl IntoIterator<Item = (T, Range<u64>)>,
    buffer: &mut Vec<u8>,
    mut visit: impl FnMut(&T, u64, &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let (mut chunk_index, mut chunk) = (None, &[][..]);
    for (tag, range) in ranges {
        if range.end > source.get_size() {
            let message = format!("range {range:?} exceeds the blob size {}", source.get_size());
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message).into());
        }
        let mut offset = range.start;
        while offset < range.end {
            let index = (offset / CHUNK_SIZE as u64) as u32;
            if chunk_index != Some(index) {
                chunk = read_whole_chunk(source, index, buffer)?;
                chunk_index = Some(index);
            }
            let tail = &chunk[(offset % CHUNK_SIZE as u64) as usize..];
            let length = (range.end - offset).min(tail.len() as u64);
            visit(&tag, offset - range.start, &tail[..length as usize])?;
            offset += length;
        }
    }
    Ok(())
}

/// Returns the hash of chunk `index` of a blob of `blob_size` bytes. `bytes` must have the length
/// that [`get_chunk_range`] gives. The hash of a blob's only chunk is the blob's hash.
pub fn hash_chunk(blob_size: u64, index: u32, bytes: &[u8]) -> Hash {
    if count_chunks(blob_size) == 1 {
        return Hash::hash_bytes(bytes);
    }
    let mut hasher = blake3::Hasher::new();
    hasher.set_input_offset(u64::from(index) * CHUNK_SIZE as u64);
    Hash(hasher.update(bytes).finalize_non_root())
}

/// Returns the BLAKE3 hash of the blob whose chunks have `chunk_hashes`, which must not be empty.
pub fn combine_chunk_hashes(chunk_hashes: &[Hash]) -> Hash {
    if let [only] = chunk_hashes {
        return *only;
    }
    let (left, right) = combine_children(chunk_hashes);
    hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()
}

/// The hashes of all but the first chunks of a blob, reduced so that the blob's hash for another
/// header takes a logarithmic count of steps.
pub struct SuffixHashes {
    prefix_length: usize,
    /// The right children on the path to the first chunk, that of the root first.
    siblings: Vec<ChainingValue>,
}

impl SuffixHashes {
    /// The prefix is the smallest subtree with the first `min_prefix_length` chunks.
    pub fn new(mut chunk_hashes: &[Hash], min_prefix_length: usize) -> Self {
        let mut siblings = Vec::new();
        while chunk_hashes.len().next_power_of_two() / 2 >= min_prefix_length.max(1) {
            let (left, right) = chunk_hashes.split_at(chunk_hashes.len().next_power_of_two() / 2);
            siblings.push(combine_subtree(right));
            chunk_hashes = left;
        }
        Self { prefix_length: chunk_hashes.len(), siblings }
    }

    pub fn get_prefix_length(&self) -> usize {
        self.prefix_length
    }

    /// Returns the hash of the blob whose first chunks have `prefix_hashes`.
    pub fn combine_with_prefix(&self, prefix_hashes: &[Hash]) -> Hash {
        assert_eq!(prefix_hashes.len(), self.prefix_length);
        let Some((last, siblings)) = self.siblings.split_first() else {
            return combine_chunk_hashes(prefix_hashes);
        };
        let left = siblings.iter().rfold(combine_subtree(prefix_hashes), |left, right| {
            hazmat::merge_subtrees_non_root(&left, right, Mode::Hash)
        });
        hazmat::merge_subtrees_root(&left, last, Mode::Hash).into()
    }
}

fn combine_children(chunk_hashes: &[Hash]) -> (ChainingValue, ChainingValue) {
    let (left, right) = chunk_hashes.split_at(chunk_hashes.len().next_power_of_two() / 2);
    (combine_subtree(left), combine_subtree(right))
}

fn combine_subtree(chunk_hashes: &[Hash]) -> ChainingValue {
    if let [only] = chunk_hashes {
        return only.0;
    }
    let (left, right) = combine_children(chunk_hashes);
    hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suffix_hashes_give_the_hash_for_any_prefix() {
        for count in 1..=13 {
            let mut hashes = Vec::from_iter((0..count).map(|it| Hash::hash_bytes(&[it as u8])));
            for min_length in 1..=count {
                let suffix = SuffixHashes::new(&hashes, min_length);
                hashes[min_length - 1].0[0] ^= 1;
                let prefix = &hashes[..suffix.get_prefix_length()];
                assert_eq!(suffix.combine_with_prefix(prefix), combine_chunk_hashes(&hashes));
            }
        }
    }

    #[test]
    fn combined_chunk_hashes_equal_the_plain_hash() {
        let sizes = [0, 1, CHUNK_SIZE, CHUNK_SIZE + 1, 2 * CHUNK_SIZE, 3 * CHUNK_SIZE - 1];
        for size in sizes.into_iter().chain([4 * CHUNK_SIZE + 1, 7 * CHUNK_SIZE]) {
            let blob: Vec<u8> = (0..size).map(|offset| (offset % 251) as u8).collect();
            let chunk_hashes: Vec<Hash> = (0..count_chunks(size as u64))
                .map(|index| {
                    hash_chunk(size as u64, index, blob.read_chunk(index, &mut Vec::new()).unwrap())
                })
                .collect();
            assert_eq!(combine_chunk_hashes(&chunk_hashes), Hash::hash_bytes(&blob), "size {size}");
        }
    }
}
