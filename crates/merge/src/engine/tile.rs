//! One tile: a range of the model file whose sums are updated and finalized while they are in cache.

use std::{borrow::Cow, io, ops::Range, sync::Arc};

use fearless_simd::{Level, dispatch};
use mergemesh_tensor::{FloatDtype, Layout};
use mergemesh_types::Hash;

use super::{
    finalize::SpanFinalizer,
    index::PayloadIndex,
    output::TileOutput,
    piece::{DeltaPieces, Piece, PieceMask},
    quads::WORD_LENGTH,
    selected::SelectedSums,
    sums::Addend,
    vector::MAX_LANE_COUNT,
    workers::BatchScratch,
};
use crate::{
    AlignedBuffer, ElementRange, PayloadReader,
    mask::{BLOCK_LENGTH, BlockMask, Masks, POSITION_ALIGNMENT},
    plan::{SetPlan, TensorRule},
};

/// Consecutive elements of one float tensor, inside one tile and one mask block.
pub(super) struct Span {
    tensor_index: usize,
    pub rule: TensorRule,
    pub dtype: FloatDtype,
    pub elements: Range<u64>,
    /// The offset of the span's bytes in the tile.
    byte_offset: usize,
    /// The index of the span's first element in each plane.
    pub sum_index: usize,
    /// The span's words in a bitmap of the tile's quads.
    pub words: Range<usize>,
}

impl Span {
    fn count_elements(&self) -> usize {
        (self.elements.end - self.elements.start) as usize
    }

    /// Returns the range of its bytes in the tile.
    pub fn get_byte_range(&self) -> Range<usize> {
        self.byte_offset..self.byte_offset + self.count_elements() * self.dtype.get_size()
    }

    fn get_block_index(&self) -> u64 {
        self.elements.start / BLOCK_LENGTH
    }

    pub fn get_first_counter(&self) -> u32 {
        (self.elements.start % BLOCK_LENGTH) as u32
    }
}

pub(super) struct Tile<'a> {
    level: Level,
    model: &'a Layout,
    spans: Vec<Span>,
    pub plane_length: usize,
    /// The length of a bitmap of its quads.
    pub word_count: usize,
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
    pub contribution_id: Hash,
    pub reader: Cow<'a, Arc<dyn PayloadReader>>,
    pub index: &'a PayloadIndex,
    pub addend: Addend,
}

impl<'a> Tile<'a> {
    /// `range` is a range of the file that `model` describes, and splits no element.
    pub fn new(level: Level, model: &'a Layout, rules: &[TensorRule], range: Range<u64>) -> Self {
        let (mut spans, mut plane_length, mut word_count) = (Vec::new(), 0, 0);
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
                let words = word_count
                    ..word_count + ((elements.end - start) as usize).div_ceil(WORD_LENGTH);
                (start, word_count) = (elements.end, words.end);
                let span = Span {
                    tensor_index,
                    rule: rules[tensor_index],
                    dtype,
                    elements,
                    byte_offset,
                    sum_index: plane_length,
                    words,
                };
                plane_length += span.count_elements().next_multiple_of(MAX_LANE_COUNT);
                spans.push(span);
            }
        }
        Self { level, model, spans, plane_length, word_count }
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
        // Each span's padding is overwritten by the next span.
        let length = if has_rotations { self.plane_length + POSITION_ALIGNMENT } else { 0 };
        let mut rotations = vec![0; length];
        for (span, block) in self.spans.iter().zip(&blocks).filter(|_| has_rotations) {
            let length = span.count_elements().next_multiple_of(POSITION_ALIGNMENT);
            let rotations = &mut rotations[span.sum_index..][..length];
            dispatch!(self.level, simd => block.compute_rotations(simd, span.get_first_counter(), rotations));
        }
        TileMask { blocks, rotations }
    }

    /// Reads the part of `delta` that falls in this tile.
    pub fn read_pieces<'b>(
        &'b self,
        delta: &DeltaInput<'_>,
        mask: Option<&'b TileMask>,
        input: &'b mut AlignedBuffer,
    ) -> io::Result<DeltaPieces<'b>> {
        let PayloadIndex { checksums, table, trims, .. } = delta.index;
        let mut parts = Vec::with_capacity(self.spans.len());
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
                    prf: blocks[span_index].derive_position_prf(&delta.contribution_id),
                    rotations: rotations.get(span.sum_index..).unwrap_or_default(),
                });
            let trim = trims.get(index).copied().filter(|_| is_selective);
            let dtype = table.tensors[index].dtype;
            parts.push((range, Piece { span, dtype, trim, mask, bytes: &[] }));
        }
        // A delta with other dtypes than the base has another data order.
        parts.sort_unstable_by_key(|(range, _)| (range.tensor.index, range.elements.start));
        let (ranges, mut pieces): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        if !ranges.is_empty() {
            let mut remaining_bytes = &*delta.reader.read_elements(&ranges, checksums, input)?;
            for (piece, range) in pieces.iter_mut().zip(&ranges) {
                (piece.bytes, remaining_bytes) = remaining_bytes.split_at(range.get_size());
            }
        }
        Ok(DeltaPieces { pieces, addend: delta.addend })
    }

    /// Returns the finalizer of one of its spans.
    pub fn create_finalizer<'b>(&self, span: &'b Span, plan: &'b SetPlan) -> SpanFinalizer<'b> {
        let dither = (plan.dither.as_ref().filter(|_| span.dtype != FloatDtype::F32))
            .map(|dither| dither.derive_block(self.get_key_name(span), span.get_block_index()));
        SpanFinalizer { level: self.level, span, plan, dither }
    }

    /// Replaces the base's elements in the tile's `bytes` with the model's, and updates `output`.
    pub fn finalize_bytes(
        &self,
        sums: SelectedSums<'_>,
        plan: &SetPlan,
        bytes: &mut [u8],
        mut output: Option<&mut TileOutput>,
        scratch: &mut BatchScratch,
    ) {
        for span in &self.spans {
            let previous = output.as_mut().map(|output| output.get_span_parts(span));
            let (finalizer, bytes) =
                (self.create_finalizer(span, plan), &mut bytes[span.get_byte_range()]);
            finalizer.finalize_bytes(sums, bytes, previous, &mut scratch.finalizer);
        }
    }
}
