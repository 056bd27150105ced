//! A checksum of a base that costs a tenth of its hash, and needs no pass of its own.
//!
//! It is recorded once a copy has had the base's hash, and then verifies any copy. It detects damage
//! and other models, and not a forgery, which a client has no reason to feed to itself.

use std::{
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use mergemesh_codec::FRAME_LENGTH;
use mergemesh_merge::compute_model_size;
use mergemesh_tensor::{CheckpointReader, ChunkSource, chunk::fill_chunk};
use mergemesh_types::Hash;
use rayon::prelude::*;
use twox_hash::XxHash3_64;

/// The size of a frame of 16-bit elements.
const BLOCK_SIZE: u64 = 2 * FRAME_LENGTH;

/// Reads a base, and keeps the checksum of each block that a read covers.
pub struct ChecksumReader {
    reader: Arc<CheckpointReader>,
    /// By how many bytes the first block is shorter, so that blocks end where the encoder's frames do.
    phase: u64,
    checksums: Vec<OnceLock<u64>>,
}

impl ChecksumReader {
    pub fn new(reader: Arc<CheckpointReader>) -> Self {
        let size = reader.get_size();
        let phase = compute_model_size(reader.get_layout()).map_or(0, |it| it - size) % BLOCK_SIZE;
        let checksums = vec![OnceLock::new(); (size + phase).div_ceil(BLOCK_SIZE) as usize];
        Self { reader, phase, checksums }
    }

    fn get_block_range(&self, index: usize) -> Range<u64> {
        let end = (index as u64 + 1) * BLOCK_SIZE - self.phase;
        end.saturating_sub(BLOCK_SIZE)..end.min(self.get_size())
    }

    /// Reads the blocks that no read has covered.
    pub fn compute_checksum(&self) -> io::Result<Hash> {
        let load_checksum = |buffer: &mut Vec<u8>, index: usize| {
            if self.checksums[index].get().is_none() {
                let range = self.get_block_range(index);
                buffer.resize((range.end - range.start) as usize, 0);
                self.read_unverified(range.start, buffer)?;
            }
            Ok(self.checksums[index].get().expect("a read has covered the block").to_le_bytes())
        };
        let indexes = (0..self.checksums.len()).into_par_iter();
        let checksums: io::Result<Vec<_>> = indexes.map_init(Vec::new, load_checksum).collect();
        Ok(Hash::hash_bytes(checksums?.as_flattened()))
    }
}

impl ChunkSource for ChecksumReader {
    fn get_size(&self) -> u64 {
        self.reader.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.reader.read_unverified(offset, target)?;
        let end = offset + target.len() as u64;
        for index in (offset + self.phase) / BLOCK_SIZE..(end + self.phase).div_ceil(BLOCK_SIZE) {
            let range = self.get_block_range(index as usize);
            if offset <= range.start && range.end <= end {
                let bytes = &target[(range.start - offset) as usize..(range.end - offset) as usize];
                self.checksums[index as usize].get_or_init(|| XxHash3_64::oneshot(bytes));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use mergemesh_tensor::{Dtype, Layout, TensorSpec};

    use super::*;

    #[test]
    fn the_checksum_covers_every_byte_whatever_was_read_before() {
        let size = 3 * BLOCK_SIZE + 5;
        let spec = TensorSpec { name: "w".into(), dtype: Dtype::U8, shape: vec![size] };
        let layout = Layout::new(vec![spec]).unwrap();
        let compute_checksum = |changed_index: Option<u64>, range: Range<u64>| {
            let data =
                Vec::from_iter((0..size).map(|index| u8::from(Some(index) == changed_index)));
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, [layout.get_header(), &data].concat()).unwrap();
            let reader = ChecksumReader::new(CheckpointReader::open(&[&file]).unwrap().into());
            let mut buffer = vec![0; (range.end - range.start) as usize];
            reader.read_unverified(range.start, &mut buffer).unwrap();
            reader.compute_checksum().unwrap()
        };
        let expected = compute_checksum(None, 0..0);
        for range in [0..layout.get_size(), 7..2 * BLOCK_SIZE, BLOCK_SIZE..layout.get_size()] {
            assert_eq!(compute_checksum(None, range.clone()), expected);
            for index in [0, BLOCK_SIZE, 2 * BLOCK_SIZE - 1, size - 1] {
                assert_ne!(compute_checksum(Some(index), range.clone()), expected);
            }
        }
    }
}
