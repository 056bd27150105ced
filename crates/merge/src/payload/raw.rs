//! Reads a payload that is stored in its canonical form.
//!
//! The scan reads each chunk through the source's BLAKE3 verification, and keeps a checksum of every
//! block. A later read needs only those checksums, which are five times as fast as BLAKE3 and let a
//! tile read its own part of a chunk.

use std::{io, ops::Range};

use mergemesh_tensor::{
    ChunkSource, IngestError, Layout,
    chunk::{hash_chunk, read_whole_chunk, visit_ranges},
};
use mergemesh_types::{count_chunks, get_chunk_range};

use super::{
    ElementRange, PayloadReader, PayloadScan, PayloadTensor, ScanDigests, VisitElements,
    compute_checksum,
};
use crate::AlignedBuffer;

/// The checksums take 0.1% of the payload, and a read of a tile has less than a block to spare.
const BLOCK_SIZE: u64 = 8192;
/// The size of the largest element.
const ELEMENT_ALIGNMENT: usize = 8;

fn get_byte_range(range: &ElementRange<'_>) -> Range<u64> {
    let ElementRange { tensor, elements } = range;
    let start = tensor.canonical_offset + elements.start * tensor.element_size as u64;
    start..start + range.get_size() as u64
}

/// Fills `target` from `offset` on, which is the start of a block.
fn read_blocks(
    source: &impl ChunkSource,
    offset: u64,
    checksums: &[u64],
    target: &mut [u8],
) -> io::Result<()> {
    // The scan is still running, or was of an encoded form, which leaves no checksums.
    if checksums.is_empty() {
        let range = offset..offset + target.len() as u64;
        return visit_ranges(source, [((), range)], &mut Vec::new(), |(), offset, piece| {
            target[offset as usize..][..piece.len()].copy_from_slice(piece);
            Ok(())
        });
    }
    source.read_unverified(offset, target)?;
    for (index, block) in (offset / BLOCK_SIZE..).zip(target.chunks(BLOCK_SIZE as usize)) {
        if checksums.get(index as usize) != Some(&compute_checksum(block)) {
            let offset = index * BLOCK_SIZE;
            let message = format!("the block at offset {offset} changed after it was verified");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
    }
    Ok(())
}

impl<S: ChunkSource> PayloadReader for S {
    fn start_scan<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Box<dyn PayloadScan + 'a>, IngestError> {
        let first_chunk = read_whole_chunk(self, 0, buffer)?;
        let header = Layout::read_header(self, first_chunk)?;
        Ok(Box::new(RawScan { source: self, header, first_chunk }))
    }

    fn read_elements<'a>(
        &self,
        ranges: &[ElementRange<'_>],
        checksums: &[u64],
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        let is_near = |left: &ElementRange<'_>, right: &ElementRange<'_>| {
            get_byte_range(right).start - get_byte_range(left).end < BLOCK_SIZE
        };
        // The part of `buffer` that has the elements so far. Adjacent ranges need no copy.
        let mut result: Range<usize> = 0..0;
        for run in ranges.chunk_by(is_near) {
            let start = get_byte_range(&run[0]).start / BLOCK_SIZE * BLOCK_SIZE;
            let last_end = get_byte_range(&run[run.len() - 1]).end;
            let end = last_end.next_multiple_of(BLOCK_SIZE).min(self.get_size()).max(last_end);
            let position = result.end.next_multiple_of(ELEMENT_ALIGNMENT);
            let bytes = buffer.ensure_length(position + (end - start) as usize);
            read_blocks(self, start, checksums, &mut bytes[position..])?;
            for range in run {
                let offset = position + (get_byte_range(range).start - start) as usize;
                if result.is_empty() {
                    result = offset..offset;
                } else if offset != result.end {
                    bytes.copy_within(offset..offset + range.get_size(), result.end);
                }
                result.end += range.get_size();
            }
        }
        Ok(&mut buffer.ensure_length(result.end)[result])
    }

    fn read_sample(&self, tensor: &PayloadTensor, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let mut bytes = Vec::new();
        for elements in tensor.select_sample_groups() {
            let range = ElementRange { tensor, elements };
            bytes.resize(range.get_size(), 0);
            self.read_unverified(get_byte_range(&range).start, &mut bytes)?;
            visit(&bytes);
        }
        Ok(())
    }
}

/// Its segments are the source's chunks.
struct RawScan<'a> {
    source: &'a dyn ChunkSource,
    header: Vec<u8>,
    first_chunk: &'a [u8],
}

impl PayloadScan for RawScan<'_> {
    fn get_header(&self) -> &[u8] {
        &self.header
    }

    fn get_canonical_size(&self) -> u64 {
        self.source.get_size()
    }

    fn count_segments(&self) -> usize {
        count_chunks(self.source.get_size()) as usize
    }

    fn scan_segment(
        &self,
        index: usize,
        tensors: &[PayloadTensor],
        digests: &mut ScanDigests,
        buffer: &mut Vec<u8>,
        visit: &mut VisitElements<'_>,
    ) -> io::Result<()> {
        let (size, index) = (self.source.get_size(), index as u32);
        let bytes = match index {
            0 => self.first_chunk,
            _ => read_whole_chunk(self.source, index, buffer)?,
        };
        digests.checksums.extend(bytes.chunks(BLOCK_SIZE as usize).map(compute_checksum));
        if let Some(hashes) = &mut digests.chunk_hashes {
            hashes.push(hash_chunk(size, index, bytes));
        }
        let Range { start, end } = get_chunk_range(size, index);
        let get_end = |tensor: &PayloadTensor| tensor.canonical_offset + tensor.get_size();
        let first_index = tensors.partition_point(|tensor| get_end(tensor) <= start);
        let overlapping =
            tensors[first_index..].iter().take_while(|tensor| tensor.canonical_offset < end);
        for (tensor_index, tensor) in (first_index..).zip(overlapping) {
            let overlap = tensor.canonical_offset.max(start)..get_end(tensor).min(end);
            let first_element =
                (overlap.start - tensor.canonical_offset) / tensor.element_size as u64;
            let elements = &bytes[(overlap.start - start) as usize..(overlap.end - start) as usize];
            visit(tensor_index, first_element, elements)?;
        }
        Ok(())
    }
}
