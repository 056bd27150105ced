//! One tile: a range of the model file whose sums are updated and finalized while they are in cache.

use std::{io, ops::Range};

use fearless_simd::{Level, dispatch, prelude::*};
use mergemesh_tensor::{FloatDtype, Layout};
use mergemesh_types::Hash;

use super::{
    index::PayloadIndex,
    kernels::{self, decode_values},
    sums::{Addend, TileSums},
    trim::Trim,
    vector::MAX_LANE_COUNT,
    workers::BatchScratch,
};
use crate::{
    AlignedBuffer, ElementRange, PayloadReader,
    mask::{BLOCK_LENGTH, BlockMask, Masks, POSITION_ALIGNMENT, Prf},
    plan::{SetPlan, TensorRule},
};

/// Values are decoded and summed in batches that stay in the L1 cache.
const BATCH_LENGTH: usize = 2048;

/// Consecutive elements of one float tensor, inside one tile and one mask block.
struct Span {
    tensor_index: usize,
    rule: TensorRule,
    dtype: FloatDtype,
    elements: Range<u64>,
    /// The offset of the span's bytes in the tile.
    byte_offset: usize,
    /// The index of the span's first element in each plane.
    sum_index: usize,
}

impl Span {
    fn count_elements(&self) -> usize {
        (self.elements.end - self.elements.start) as usize
    }

    fn get_block_index(&self) -> u64 {
        self.elements.start / BLOCK_LENGTH
    }

    fn get_first_counter(&self) -> u32 {
        (self.elements.start % BLOCK_LENGTH) as u32
    }
}

pub(super) struct Tile<'a> {
    level: Level,
    model: &'a Layout,
    spans: Vec<Span>,
    pub plane_length: usize,
}

/// The random drop of one tile.
pub(super) struct TileMask {
    /// One for each span.
    blocks: Vec<BlockMask>,
    /// Each element's `j` in the current set, or empty where there is none to apply.
    pub rotations: Vec<u32>,
}

/// A delta that is added to or subtracted from a tile.
pub(super) struct DeltaInput<'a> {
    pub contribution_id: &'a Hash,
    pub reader: &'a dyn PayloadReader,
    pub index: &'a PayloadIndex,
    pub addend: Addend,
}

/// The part of a delta that belongs to one span.
struct Piece<'a> {
    span: &'a Span,
    dtype: FloatDtype,
    trim: Option<Trim>,
    mask: Option<PieceMask<'a>>,
    range: ElementRange<'a>,
}

#[derive(Clone, Copy)]
struct PieceMask<'a> {
    block: &'a BlockMask,
    prf: Prf,
    /// From the span's first element on, or empty.
    rotations: &'a [u32],
}

impl<'a> Tile<'a> {
    /// `range` is a range of the file that `model` describes, and splits no element.
    pub fn new(level: Level, model: &'a Layout, rules: &[TensorRule], range: Range<u64>) -> Self {
        let (mut spans, mut plane_length) = (Vec::new(), 0);
        for (tensor_index, overlap) in model.find_overlaps(range.clone()) {
            let tensor = &model.get_tensors()[tensor_index];
            let Some(dtype) = tensor.dtype.to_float() else { continue };
            let element_size = dtype.get_size() as u64;
            let get_index = |offset| (offset - tensor.range.start) / element_size;
            let (mut start, end) = (get_index(overlap.start), get_index(overlap.end));
            while start < end {
                let elements = start..end.min((start + 1).next_multiple_of(BLOCK_LENGTH));
                let byte_offset =
                    (tensor.range.start + start * element_size - range.start) as usize;
                start = elements.end;
                let span = Span {
                    tensor_index,
                    rule: rules[tensor_index],
                    dtype,
                    elements,
                    byte_offset,
                    sum_index: plane_length,
                };
                plane_length += span.count_elements().next_multiple_of(MAX_LANE_COUNT);
                spans.push(span);
            }
        }
        Self { level, model, spans, plane_length }
    }

    pub fn count_elements(&self) -> usize {
        self.spans.iter().map(Span::count_elements).sum()
    }

    fn get_key_name(&self, span: &Span) -> &str {
        &self.model.get_tensors()[span.rule.key_index].name
    }

    /// Without `has_rotations`, the mask serves `redraw` or the update of `rotate`'s accumulators.
    pub fn derive_mask(&self, masks: &Masks, has_rotations: bool) -> TileMask {
        let derive_block =
            |span: &Span| masks.derive_block(self.get_key_name(span), span.get_block_index());
        let blocks: Vec<BlockMask> = self.spans.iter().map(derive_block).collect();
        let mut rotations = vec![0; if has_rotations { self.plane_length } else { 0 }];
        for (span, block) in self.spans.iter().zip(&blocks).filter(|_| has_rotations) {
            let rotations = &mut rotations[span.sum_index..][..span.count_elements()];
            dispatch!(self.level, _ => block.compute_rotations(span.get_first_counter(), rotations));
        }
        TileMask { blocks, rotations }
    }

    /// Adds the part of `delta` that falls in this tile to `sums`.
    pub fn add_delta(
        &self,
        delta: &DeltaInput<'_>,
        mask: Option<&TileMask>,
        sums: &mut TileSums,
        input: &mut AlignedBuffer,
        scratch: &mut BatchScratch,
    ) -> io::Result<()> {
        let PayloadIndex { checksums, table, trims, .. } = delta.index;
        let mut pieces = Vec::with_capacity(self.spans.len());
        for (span_index, span) in self.spans.iter().enumerate() {
            let Some(index) = table.find_tensor(span.tensor_index) else { continue };
            let range = ElementRange {
                tensor: &table.payload_tensors[index],
                elements: span.elements.clone(),
            };
            let is_selective = !span.rule.is_statistic;
            let mask =
                mask.filter(|_| is_selective).map(|TileMask { blocks, rotations }| PieceMask {
                    block: &blocks[span_index],
                    prf: blocks[span_index].derive_position_prf(delta.contribution_id),
                    rotations: rotations.get(span.sum_index..).unwrap_or_default(),
                });
            let trim = trims.get(index).copied().filter(|_| is_selective);
            pieces.push(Piece { span, dtype: table.tensors[index].dtype, trim, mask, range });
        }
        if pieces.is_empty() {
            return Ok(());
        }
        // A delta with other dtypes than the base has another data order.
        pieces
            .sort_unstable_by_key(|Piece { range, .. }| (range.tensor.index, range.elements.start));
        let ranges: Vec<_> = pieces.iter().map(|piece| piece.range.clone()).collect();
        let mut remaining_bytes = &*delta.reader.read_elements(&ranges, checksums, input)?;
        let parts = pieces.iter().map(move |piece| {
            let bytes;
            (bytes, remaining_bytes) = remaining_bytes.split_at(piece.range.get_size());
            (piece, bytes)
        });
        let addend = sums.reserve_addend(self.level, delta.addend, || {
            let find_bits = |(piece, bytes): (&Piece<'_>, _)| {
                dispatch!(self.level, _ => kernels::find_max_magnitude(piece.dtype, bytes))
            };
            f32::from_bits(parts.clone().map(find_bits).max().unwrap_or(0))
        });
        for (piece, bytes) in parts {
            dispatch!(self.level, simd => piece.add_bytes(simd, bytes, &addend, sums, scratch));
        }
        Ok(())
    }

    /// Replaces the base's elements in the tile's `bytes` with the model's.
    pub fn finalize_bytes(
        &self,
        sums: &TileSums,
        plan: &SetPlan,
        bytes: &mut [u8],
        scratch: &mut BatchScratch,
    ) {
        for span in &self.spans {
            let size = span.count_elements() * span.dtype.get_size();
            let bytes = &mut bytes[span.byte_offset..][..size];
            let dither = (plan.dither.as_ref().filter(|_| span.dtype != FloatDtype::F32))
                .map(|dither| dither.derive_block(self.get_key_name(span), span.get_block_index()));
            dispatch!(self.level, simd => finalize_span(simd, span, sums, plan, dither, bytes, scratch));
        }
    }
}

impl Piece<'_> {
    #[inline(always)]
    fn add_bytes<S: Simd>(
        &self,
        simd: S,
        bytes: &[u8],
        addend: &Addend,
        sums: &mut TileSums,
        BatchScratch { decoded, positions, .. }: &mut BatchScratch,
    ) {
        let batches = bytes.chunks(BATCH_LENGTH * self.dtype.get_size());
        for (start, batch) in (0..).step_by(BATCH_LENGTH).zip(batches) {
            let values = decode_values(self.dtype, batch, decoded);
            let sum_index = self.span.sum_index + start;
            let Some(PieceMask { block: &block, prf, rotations }) = self.mask else {
                if let Some(trim) = self.trim {
                    let selector =
                        trim.create_selector(simd, self.span.elements.start + start as u64);
                    sums.add_values(simd, (0, sum_index), values, selector, addend);
                } else {
                    let is_kept = S::mask32s::splat(simd, true);
                    // Only a running statistic has several groups here: it is kept at every offset.
                    for group in 0..sums.shape.group_count {
                        sums.add_values(simd, (group, sum_index), values, |_, _| is_kept, addend);
                    }
                }
                continue;
            };
            // In the loop of the sums, the PRF's long dependency chain would limit both.
            let positions =
                positions.ensure_length(values.len().next_multiple_of(POSITION_ALIGNMENT));
            prf.generate_positions(simd, self.span.get_first_counter() + start as u32, positions);
            if sums.shape.group_count == 1 && !rotations.is_empty() {
                block.subtract_offsets(&rotations[start..], positions);
            }
            for group in 0..sums.shape.group_count {
                let selector = block.create_selector(simd, positions, group as u32);
                sums.add_values(simd, (group, sum_index), values, selector, addend);
            }
        }
    }
}

#[inline(always)]
fn finalize_span<S: Simd>(
    simd: S,
    span: &Span,
    sums: &TileSums,
    plan: &SetPlan,
    dither: Option<Prf>,
    bytes: &mut [u8],
    BatchScratch { decoded, rounded, positions }: &mut BatchScratch,
) {
    let dtype = span.dtype;
    if dtype == FloatDtype::F32 {
        return finalize_batch(simd, span, 0, sums, plan, bytemuck::cast_slice_mut(bytes));
    }
    for (start, batch) in (0..).step_by(BATCH_LENGTH).zip(bytes.chunks_mut(2 * BATCH_LENGTH)) {
        let length = decode_values(dtype, batch, decoded).len();
        let (values, elements) = (&mut decoded[..length], bytemuck::cast_slice_mut(batch));
        finalize_batch(simd, span, start, sums, plan, values);
        if let Some(prf) = dither {
            let positions = positions.ensure_length(length.next_multiple_of(POSITION_ALIGNMENT));
            prf.generate_positions(simd, span.get_first_counter() + start as u32, positions);
            kernels::encode_dithered_halves(dtype, values, positions, elements);
        } else {
            kernels::encode_halves(dtype, values, elements, rounded.ensure_length(length));
        }
    }
}

/// Replaces the base's `values`, which are those of `span` from index `start` on, with the model's.
#[inline(always)]
fn finalize_batch<S: Simd>(
    simd: S,
    span: &Span,
    start: usize,
    sums: &TileSums,
    plan: &SetPlan,
    values: &mut [f32],
) {
    let sum_index = span.sum_index + start;
    if span.rule.is_statistic {
        sums.finalize_statistics(plan.total_weight, span.dtype, sum_index, values);
    } else {
        sums.finalize_values(simd, &plan.finalizer, span.dtype, sum_index, values);
    }
}
