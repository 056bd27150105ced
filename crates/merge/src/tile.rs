//! Merges one tile: a few consecutive chunks of the model file.

use std::{io, ops::Range};

use mergemesh_tensor::{
    ChunkSource, FloatDtype, IngestError, Layout, PayloadError, TERM_LIMIT, chunk::visit_ranges,
};
use mergemesh_types::Weight;

use crate::{
    arithmetic::Finalizer,
    delta::Delta,
    mask::{BLOCK_LENGTH, Masks, SpanMask},
    sums::{SpanSums, SumPlan},
    trim::get_magnitude,
};

/// Values are decoded, masked and summed in batches that stay in the L1 cache.
const BATCH_LENGTH: usize = 4096;

/// Consecutive elements of one float tensor, inside one tile and one mask block.
struct Span {
    tensor_index: usize,
    dtype: FloatDtype,
    elements: Range<u64>,
    /// The span's bytes within the tile.
    tile_range: Range<usize>,
    mask: Option<SpanMask>,
}

pub(crate) struct Tile<'a> {
    model: &'a Layout,
    range: Range<u64>,
    spans: Vec<Span>,
}

/// The sums of some contributions over one tile.
pub(crate) struct TileSums {
    spans: Vec<SpanSums>,
    buffer: Vec<u8>,
    values: Vec<f32>,
}

impl TileSums {
    pub fn combine_sums(mut self, other: Self) -> Self {
        self.spans.iter_mut().zip(other.spans).for_each(|(sums, other)| sums.add_sums(other));
        self
    }
}

impl<'a> Tile<'a> {
    /// `range` is a range of whole chunks of the file that `model` describes.
    pub fn new(model: &'a Layout, range: Range<u64>, masks: Option<&Masks>) -> Self {
        let mut spans = Vec::new();
        for (tensor_index, overlap) in model.find_overlaps(range.clone()) {
            let tensor = &model.get_tensors()[tensor_index];
            let Some(dtype) = tensor.dtype.to_float() else { continue };
            let size = dtype.get_size() as u64;
            let get_tile_offset =
                |index| (tensor.range.start + index * size - range.start) as usize;
            let [mut start, end] =
                [overlap.start, overlap.end].map(|offset| (offset - tensor.range.start) / size);
            while start < end {
                let elements = start..end.min((start + 1).next_multiple_of(BLOCK_LENGTH));
                start = elements.end;
                spans.push(Span {
                    tensor_index,
                    dtype,
                    tile_range: get_tile_offset(elements.start)..get_tile_offset(elements.end),
                    mask: masks.map(|masks| SpanMask::new(masks, &tensor.name, elements.clone())),
                    elements,
                });
            }
        }
        Self { model, range, spans }
    }

    pub fn create_sums(&self, plan: SumPlan) -> TileSums {
        let lengths = self.spans.iter().map(|span| span.elements.end - span.elements.start);
        let spans = lengths.map(|length| SpanSums::new(plan, length as usize)).collect();
        TileSums { spans, buffer: Vec::new(), values: Vec::new() }
    }

    /// Adds the part of `delta` that falls in this tile to `sums`.
    pub fn add_delta(
        &self,
        delta: &Delta,
        source: &dyn ChunkSource,
        sums: &mut TileSums,
    ) -> Result<(), IngestError> {
        let mut ranges = Vec::with_capacity(self.spans.len());
        for (span_index, span) in self.spans.iter().enumerate() {
            let Some((tensor, trim)) = delta.find_tensor(span.tensor_index) else { continue };
            let get_offset = |index| tensor.range.start + index * tensor.dtype.get_size() as u64;
            let range = get_offset(span.elements.start)..get_offset(span.elements.end);
            ranges.push(((span_index, tensor.dtype, trim), range));
        }
        // A delta with other dtypes than the base has another data order.
        ranges.sort_unstable_by_key(|(_, range)| range.start);

        let TileSums { spans: span_sums, buffer, values } = sums;
        let weight = delta.contribution.weight;
        visit_ranges(source, ranges, buffer, |&(span_index, dtype, trim), offset, bytes| {
            let span = &self.spans[span_index];
            let mut start = offset as usize / dtype.get_size();
            for batch in bytes.chunks(BATCH_LENGTH * dtype.get_size()) {
                values.clear();
                dtype.decode_elements(batch, values);
                let first_index = span.elements.start + start as u64;
                let name = &self.model.get_tensors()[span.tensor_index].name;
                let max_magnitude = validate_values(name, first_index, values, weight)?;
                if let Some(trim) = trim {
                    trim.drop_values(first_index, values);
                }
                if let Some(mask) = &span.mask {
                    mask.drop_values(&delta.contribution.contribution_id, start, values);
                }
                span_sums[span_index].add_values(start, values, max_magnitude, weight);
                start += values.len();
            }
            Ok(())
        })
    }

    /// Returns the tile's bytes with the model's header and the base's data.
    pub fn read_base(&self, base: &dyn ChunkSource, base_layout: &Layout) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (self.range.end - self.range.start) as usize];
        self.model.copy_header(self.range.start, &mut bytes);
        // The two files differ only in their headers, so their data sections end together.
        let shift = self.model.get_size() - base_layout.get_size();
        let data_start =
            (self.model.get_header().len() as u64).clamp(self.range.start, self.range.end);
        let base_range = data_start.saturating_sub(shift)..self.range.end.saturating_sub(shift);
        let data = &mut bytes[(data_start - self.range.start) as usize..];
        visit_ranges(base, [((), base_range)], &mut Vec::new(), |_, offset, piece| {
            data[offset as usize..][..piece.len()].copy_from_slice(piece);
            io::Result::Ok(())
        })?;
        Ok(bytes)
    }

    /// Turns the result of [`Self::read_base`] into the model's bytes.
    pub fn finalize_bytes(&self, sums: &TileSums, finalizer: &Finalizer, bytes: &mut [u8]) {
        for (span, sums) in self.spans.iter().zip(&sums.spans) {
            sums.finalize_elements(finalizer, span.dtype, &mut bytes[span.tile_range.clone()]);
        }
    }
}

/// Returns the largest magnitude. The check is repeated here because a record that arrives by
/// gossip can name any payload and weight.
fn validate_values(
    name: &str,
    first_index: u64,
    values: &[f32],
    weight: Weight,
) -> Result<f32, PayloadError> {
    let max_bits = values.iter().map(|&value| get_magnitude(value) as i32).fold(0, i32::max) as u32;
    let max_magnitude = f32::from_bits(max_bits);
    if f64::from(max_magnitude) * f64::from(weight.to_f32()) < TERM_LIMIT {
        return Ok(max_magnitude);
    }
    let index = values.iter().position(|&value| get_magnitude(value) == max_bits).unwrap_or(0);
    let (index, value) = (first_index + index as u64, values[index]);
    Err(PayloadError::for_refused_element(name, index, value, weight.to_f32()))
}
