//! Adds the values of deltas to the sums of a tile.
//!
//! A trimmed delta changes only the quads where it keeps a value, and a replacement only those where
//! its two deltas keep different values. No other sum is read.

use fearless_simd::{Level, dispatch, prelude::*};
use mergemesh_tensor::FloatDtype;

use super::{
    finalize::SpanBatch,
    kernels::{decode_values, find_max_magnitude},
    output::OutputUpdate,
    planes::{MAX_NARROW_SUM, Planes},
    quads::{BATCH_LENGTH, TrimmedValues, WORD_LENGTH, find_changed_quads},
    selected::SelectedSums,
    sums::{Addend, TileSums},
    tile::{Span, Tile},
    trim::Trim,
    workers::BatchScratch,
};
use crate::mask::{BlockMask, POSITION_ALIGNMENT, Prf};

/// The part of a delta that belongs to one span.
pub(super) struct Piece<'a> {
    pub span: &'a Span,
    pub dtype: FloatDtype,
    pub trim: Option<Trim>,
    pub mask: Option<PieceMask<'a>>,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy)]
pub(super) struct PieceMask<'a> {
    pub block: &'a BlockMask,
    pub prf: Prf,
    /// From the span's first element on, or empty.
    pub rotations: &'a [u32],
}

/// The part of a delta that belongs to one tile.
pub(super) struct DeltaPieces<'a> {
    pub pieces: Vec<Piece<'a>>,
    pub addend: Addend,
}

impl DeltaPieces<'_> {
    fn find_max_magnitude(&self, level: Level) -> f32 {
        let find_bits =
            |piece: &Piece<'_>| dispatch!(level, _ => find_max_magnitude(piece.dtype, piece.bytes));
        f32::from_bits(self.pieces.iter().map(find_bits).max().unwrap_or(0))
    }
}

impl Piece<'_> {
    fn count_elements(&self) -> usize {
        self.bytes.len() / self.dtype.get_size()
    }

    /// Returns the batch at index `start`, for an addend that rounds `largest_vanishing` to zero.
    #[inline(always)]
    fn load_batch<'a>(
        &'a self,
        start: usize,
        largest_vanishing: f32,
        buffer: &'a mut Vec<f32>,
    ) -> TrimmedValues<'a> {
        let (length, size) =
            (BATCH_LENGTH.min(self.count_elements() - start), self.dtype.get_size());
        let (bytes, first_index) =
            (&self.bytes[start * size..][..length * size], self.span.elements.start + start as u64);
        let (largest_trimmed, inclusive_count) =
            self.trim.map_or((0.0, None), |trim| trim.find_largest_dropped(first_index, length));
        let largest_dropped = largest_trimmed.max(largest_vanishing);
        let padded_length = length.next_multiple_of(WORD_LENGTH);
        if length == padded_length && inclusive_count.is_none() {
            return TrimmedValues {
                values: decode_values(self.dtype, bytes, buffer),
                largest_dropped,
            };
        }
        buffer.resize(buffer.len().max(padded_length), 0.0);
        if self.dtype == FloatDtype::F32 {
            buffer[..length].copy_from_slice(bytemuck::cast_slice(bytes));
        } else {
            decode_values(self.dtype, bytes, buffer);
        }
        buffer[length..padded_length].fill(0.0);
        for value in &mut buffer[inclusive_count.unwrap_or(length)..length] {
            *value = if value.abs() > largest_trimmed.next_up() { *value } else { 0.0 };
        }
        TrimmedValues { values: &buffer[..padded_length], largest_dropped }
    }
}

pub(super) struct SumsUpdate<'a, 'b> {
    pub level: Level,
    pub tile: &'a Tile<'a>,
    pub sums: &'a mut TileSums,
    /// The quads whose sums change become stale in it.
    pub output: &'a mut Option<OutputUpdate<'b>>,
    /// Whether no other update of the tile follows. Each batch is then finalized while the sums of the
    /// next one load from memory. Any quad that stays stale is finalized with the tile.
    pub is_last: bool,
    pub scratch: &'a mut BatchScratch,
}

impl SumsUpdate<'_, '_> {
    /// Two `deltas` are a removal and an addition of the same weight.
    pub fn add_deltas(&mut self, deltas: [Option<DeltaPieces<'_>>; 2]) {
        if let [Some(removal), Some(addition)] = &deltas
            && self.replace_delta(removal, addition)
        {
            return;
        }
        let level = self.level;
        for delta in deltas.iter().flatten().filter(|delta| !delta.pieces.is_empty()) {
            let addend =
                self.sums.reserve_addend(level, delta.addend, || delta.find_max_magnitude(level));
            let shape = self.sums.shape;
            for piece in &delta.pieces {
                let has_vector_path = addend.max_term <= MAX_NARROW_SUM && shape.group_count == 1;
                if has_vector_path && shape.planes != Planes::Terms && piece.mask.is_none() {
                    dispatch!(level, simd => self.add_quads(simd, [piece], &addend));
                    continue;
                }
                dispatch!(level, simd => self.add_all_values(simd, piece, &addend));
                if let Some(update) = self.output {
                    update.output.get_span_parts(piece.span).1.fill(u16::MAX);
                }
            }
        }
    }

    /// Returns false, and changes nothing, if the deltas must be added one after the other.
    fn replace_delta(&mut self, removal: &DeltaPieces<'_>, addition: &DeltaPieces<'_>) -> bool {
        let (level, addend) = (self.level, removal.addend.join_bound(addition.addend));
        let pairs = removal.pieces.iter().zip(&addition.pieces);
        let is_joined = addend.max_term <= MAX_NARROW_SUM / 4
            && self.sums.shape.group_count == 1
            && removal.pieces.len() == addition.pieces.len()
            && pairs
                .clone()
                .all(|(old, new)| std::ptr::eq(old.span, new.span) && old.mask.is_none());
        if is_joined {
            let addend = self.sums.reserve_addend(level, addend, || {
                2.0 * removal.find_max_magnitude(level).max(addition.find_max_magnitude(level))
            });
            for (old, new) in pairs {
                dispatch!(level, simd => self.add_quads(simd, [old, new], &addend));
            }
        }
        is_joined
    }

    /// Adds the first of `pieces` with `addend`, and subtracts any second one.
    #[inline(always)]
    fn add_quads<S: Simd, const COUNT: usize>(
        &mut self,
        simd: S,
        pieces: [&Piece<'_>; COUNT],
        addend: &Addend,
    ) {
        let BatchScratch { decoded, second_decoded, quads, finalizer: scratch, .. } = self.scratch;
        let (span, largest_vanishing) = (pieces[0].span, addend.find_largest_vanishing());
        let is_fused = self.is_last && !span.rule.is_statistic && self.sums.get_wide().is_empty();
        let finalizer = (self.output.as_ref().filter(|_| is_fused))
            .map(|update| self.tile.create_finalizer(span, update.plan));
        let mut words = [0; BATCH_LENGTH / WORD_LENGTH];
        for start in (0..pieces[0].count_elements()).step_by(BATCH_LENGTH) {
            let mut deltas = [pieces[0].load_batch(start, largest_vanishing, decoded); COUNT];
            if COUNT == 2 {
                deltas[COUNT - 1] =
                    pieces[COUNT - 1].load_batch(start, largest_vanishing, second_decoded);
            }
            let bitmap = &mut words[..deltas[0].values.len() / WORD_LENGTH];
            find_changed_quads(simd, deltas, bitmap);
            quads.list_bitmap(simd, bitmap);
            if let Some(OutputUpdate { output, base, .. }) = self.output {
                let (output, stale_quads) = output.get_span_parts(span);
                if let (Some(finalizer), Some(start)) =
                    (&finalizer, start.checked_sub(BATCH_LENGTH))
                {
                    let sums = SelectedSums { sums: self.sums, rotations: &[] };
                    let batch = SpanBatch { start, sums, next_quads: Some(quads) };
                    let base = &base[span.get_byte_range()];
                    finalizer.refresh_batch(batch, base, output, stale_quads, scratch);
                }
                let stale_words = stale_quads[start / WORD_LENGTH..].iter_mut();
                stale_words.zip(bitmap).for_each(|(stale_word, word)| *stale_word |= *word);
            }
            self.sums.add_quads(simd, span.sum_index + start, deltas, quads, addend);
        }
    }

    /// A trimmed `piece` gets here only if its terms need i128 parts.
    #[inline(always)]
    fn add_all_values<S: Simd>(&mut self, simd: S, piece: &Piece<'_>, addend: &Addend) {
        let (sums, BatchScratch { decoded, positions, .. }) = (&mut *self.sums, &mut *self.scratch);
        for start in (0..piece.count_elements()).step_by(BATCH_LENGTH) {
            let TrimmedValues { values, largest_dropped } = piece.load_batch(start, 0.0, decoded);
            let values = &values[..values.len().min(piece.count_elements() - start)];
            let sum_index = piece.span.sum_index + start;
            let Some(PieceMask { block: &block, prf, rotations }) = piece.mask else {
                if piece.trim.is_some() {
                    let kept =
                        values.iter().map(|&it| if it.abs() > largest_dropped { it } else { 0.0 });
                    sums.add_wide_values(0, sum_index, &Vec::from_iter(kept), addend);
                    continue;
                }
                let is_kept = S::mask32s::splat(simd, true);
                // Only a running statistic has several groups here: it is kept at every offset.
                for group in 0..sums.shape.group_count {
                    sums.add_values(simd, (group, sum_index), values, |_, _| is_kept, addend);
                }
                continue;
            };
            // In the loop of the sums, the PRF's long dependency chain would limit both.
            let positions =
                positions.ensure_length(values.len().next_multiple_of(POSITION_ALIGNMENT));
            prf.generate_positions(simd, piece.span.get_first_counter() + start as u32, positions);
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
