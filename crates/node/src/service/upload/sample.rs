//! The bytes of an unstored upload that the checks of a delta read, so that it evicts only once it has passed them.

use std::{io, ops::Range};

use mergemesh_checkpoint::{Sample, list_sampled_ranges};
use mergemesh_tensor::{ChunkSource, Layout};
use mergemesh_types::get_chunk_range;
use parking_lot::Mutex;

/// A canonical file with zeros outside its header and the sampled ranges.
pub(crate) struct SampledUpload {
    size: u64,
    /// Each range with its bytes.
    parts: Mutex<Vec<(Range<u64>, Vec<u8>)>>,
}

/// Copies the bytes that two ranges of the file share. Each slice has the bytes from its offset on.
fn copy_overlap((source_offset, source): (u64, &[u8]), (target_offset, target): (u64, &mut [u8])) {
    let start = source_offset.max(target_offset);
    let end = (source_offset + source.len() as u64).min(target_offset + target.len() as u64);
    if start < end {
        let get_range = |offset| (start - offset) as usize..(end - offset) as usize;
        target[get_range(target_offset)].copy_from_slice(&source[get_range(source_offset)]);
    }
}

impl SampledUpload {
    pub(super) fn new(layout: &Layout) -> io::Result<Self> {
        let (size, tensors) = (layout.get_size(), layout.get_tensors());
        let header_size = tensors.iter().map(|tensor| tensor.range.start).min().unwrap_or(size);
        // The positions of a sample depend only on the layout.
        let lineage = Sample::read(&Self { size, parts: Mutex::default() }, layout)?;
        let ranges = (list_sampled_ranges(layout).map(|(_, range)| range))
            .chain(lineage.list_byte_ranges(layout))
            .chain(std::iter::once(0..header_size));
        let parts =
            ranges.map(|range| (range.clone(), vec![0; (range.end - range.start) as usize]));
        Ok(Self { size, parts: Mutex::new(parts.collect()) })
    }

    pub(super) fn add_chunk(&self, index: u32, bytes: &[u8]) {
        let offset = get_chunk_range(self.size, index).start;
        for (range, part) in self.parts.lock().iter_mut() {
            copy_overlap((offset, bytes), (range.start, part));
        }
    }
}

impl ChunkSource for SampledUpload {
    fn get_size(&self) -> u64 {
        self.size
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let chunk = get_chunk_range(self.size, index);
        buffer.clear();
        buffer.resize((chunk.end - chunk.start) as usize, 0);
        for (range, part) in self.parts.lock().iter() {
            copy_overlap((range.start, part), (chunk.start, buffer));
        }
        Ok(buffer)
    }
}
