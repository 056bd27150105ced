//! The merge's view of an encoded payload.

use std::io;

use mergemesh_merge::{
    AlignedBuffer, ElementRange, PayloadReader, PayloadScan, PayloadTensor, ScanDigests,
    VisitElements, select_sample_indexes,
};
use mergemesh_tensor::{ChunkSource, IngestError, chunk::hash_chunk};
use mergemesh_types::{Hash, count_chunks, get_chunk_range};

use super::{CanonicalSource, Decoder};
use crate::{FRAME_LENGTH, container::Content};

/// A sample decodes one in this many frames, but at least [`MIN_SAMPLED_FRAME_COUNT`].
const FRAMES_PER_SAMPLE: u64 = 32;
const MIN_SAMPLED_FRAME_COUNT: u64 = 6;
/// It takes one in this many elements of each. A prime does not stay in a few columns.
const SAMPLE_STEP: usize = 11;

impl PayloadReader for Decoder {
    fn start_scan<'a>(
        &'a self,
        _buffer: &'a mut Vec<u8>,
    ) -> Result<Box<dyn PayloadScan + 'a>, IngestError> {
        Ok(Box::new(EncodedScan(self)))
    }

    /// Frames carry their own checksums, so the scan leaves none.
    fn read_elements<'a>(
        &self,
        ranges: &[ElementRange<'_>],
        _checksums: &[u64],
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        let bytes = buffer.ensure_length(ranges.iter().map(ElementRange::get_size).sum());
        let mut offset = 0;
        for range in ranges {
            let output = &mut bytes[offset..][..range.get_size()];
            self.decode_elements(range.tensor.index, range.elements.start, output)?;
            offset += output.len();
        }
        Ok(bytes)
    }

    fn get_reference_hash(&self) -> Option<Hash> {
        self.container.get_reference().map(|reference| reference.hash)
    }

    fn get_max_factor_size(&self) -> u64 {
        let tensors = self.get_layout().get_tensors().iter().enumerate();
        let sizes = tensors.filter_map(|(index, tensor)| {
            let Content::Factors { rank, .. } = self.container.get_section(index)?.content else {
                return None;
            };
            let column_count = tensor.count_elements() / tensor.shape[0];
            Some(column_count * u64::from(rank) * size_of::<f32>() as u64)
        });
        sizes.max().unwrap_or(0)
    }

    fn read_sample(&self, tensor: &PayloadTensor, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let Some(section) = self.container.get_section(tensor.index) else { return Ok(()) };
        let (groups, step): (Vec<_>, _) = match section.content {
            Content::Factors { .. } => (tensor.select_sample_groups().collect(), 1),
            // One element of a frame costs as much as all of them.
            Content::Elements { .. } => {
                let frame_count = tensor.element_count / FRAME_LENGTH;
                let count = (frame_count / FRAMES_PER_SAMPLE).max(MIN_SAMPLED_FRAME_COUNT);
                let indexes = select_sample_indexes(frame_count, count);
                (indexes.map(|i| section.grid.get_elements(i as usize)).collect(), SAMPLE_STEP)
            }
        };
        let (mut buffer, mut sample) = (AlignedBuffer::default(), Vec::new());
        for elements in groups {
            let bytes =
                self.read_elements(&[ElementRange { tensor, elements }], &[], &mut buffer)?;
            sample.clear();
            (bytes.chunks(tensor.element_size).step_by(step))
                .for_each(|e| sample.extend_from_slice(e));
            visit(&sample);
        }
        Ok(())
    }
}

/// Its segments are the chunks of the canonical form.
struct EncodedScan<'a>(&'a Decoder);

impl PayloadScan for EncodedScan<'_> {
    fn get_header(&self) -> &[u8] {
        self.0.get_layout().get_header()
    }

    fn get_canonical_size(&self) -> u64 {
        self.0.get_layout().get_size()
    }

    fn count_segments(&self) -> usize {
        count_chunks(self.get_canonical_size()) as usize
    }

    fn scan_segment(
        &self,
        index: usize,
        tensors: &[PayloadTensor],
        digests: &mut ScanDigests,
        buffer: &mut Vec<u8>,
        visit: &mut VisitElements<'_>,
    ) -> io::Result<()> {
        let (source, size, index) =
            (CanonicalSource(self.0), self.get_canonical_size(), index as u32);
        let (bytes, range) = (source.read_chunk(index, buffer)?, get_chunk_range(size, index));
        if let Some(hashes) = &mut digests.chunk_hashes {
            hashes.push(hash_chunk(size, index, bytes));
        }
        for (tensor_index, overlap) in self.0.get_layout().find_overlaps(range.clone()) {
            if let Ok(position) = tensors.binary_search_by_key(&tensor_index, |tensor| tensor.index)
            {
                let PayloadTensor { canonical_offset, element_size, .. } = tensors[position];
                let piece =
                    (overlap.start - range.start) as usize..(overlap.end - range.start) as usize;
                visit(
                    position,
                    (overlap.start - canonical_offset) / element_size as u64,
                    &bytes[piece],
                )?;
            }
        }
        Ok(())
    }
}
