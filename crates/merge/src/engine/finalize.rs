//! Turns the sums of one span into the model's elements.

use fearless_simd::{prelude::*, u32x4};
use mergemesh_tensor::FloatDtype;

use super::{
    kernels::{self, decode_values},
    quads::{BATCH_LENGTH, QUAD_LENGTH, WORD_LENGTH, prefetch_line},
    selected::SelectedSums,
    tile::Span,
    workers::BatchScratch,
};
use crate::{
    mask::{POSITION_ALIGNMENT, Prf},
    plan::SetPlan,
};

/// With a larger share of stale quads, finalizing all of a batch is faster than gathering those.
const MAX_GATHERED_PERCENT: usize = 80;

pub(super) struct SpanFinalizer<'a> {
    pub span: &'a Span,
    pub sums: SelectedSums<'a>,
    pub plan: &'a SetPlan,
    pub dither: Option<Prf>,
}

impl SpanFinalizer<'_> {
    /// Replaces the base's `bytes` of the span with the model's. `output` has the span's previous
    /// bytes, which are updated too, and the bitmap of its stale quads.
    #[inline(always)]
    pub fn finalize_bytes<S: Simd>(
        &self,
        simd: S,
        bytes: &mut [u8],
        mut output: Option<(&mut [u8], &[u16])>,
        BatchScratch { quads, gathered, decoded, second_decoded, rounded, positions, .. }: &mut BatchScratch,
    ) {
        let (dtype, element_size) = (self.span.dtype, self.span.dtype.get_size());
        let batches = bytes.chunks_mut(BATCH_LENGTH * element_size);
        for (start, batch) in (0..).step_by(BATCH_LENGTH).zip(batches) {
            let (length, first_counter) =
                (batch.len() / element_size, self.span.get_first_counter() + start as u32);
            let previous = output.as_mut().map(|(previous, stale_quads)| {
                let bitmap = &stale_quads[start / WORD_LENGTH..][..length.div_ceil(WORD_LENGTH)];
                (&mut previous[start * element_size..][..batch.len()], bitmap)
            });
            let has_vector_path = !self.span.rule.is_statistic && !self.sums.is_wide();
            let mut gathered_quads = None;
            if let Some((_, bitmap)) = previous.as_ref().filter(|_| has_vector_path) {
                quads.list_bitmap(simd, bitmap);
                let stale_length = quads.get_indexes().len() * QUAD_LENGTH;
                let is_sparse = 100 * stale_length <= MAX_GATHERED_PERCENT * length;
                gathered_quads = (is_sparse && length % QUAD_LENGTH == 0).then_some(&**quads);
            }
            let indexes = gathered_quads.map_or(&[][..], |it| it.get_pairs().as_flattened());
            let elements = match (&previous, gathered_quads) {
                (Some((previous, _)), Some(_)) => {
                    previous.chunks(64).for_each(|line| prefetch_line(line.as_ptr()));
                    let elements =
                        gathered.ensure_length(indexes.len() * QUAD_LENGTH * element_size);
                    match dtype {
                        FloatDtype::F32 => gather_quads::<16>(batch, indexes, elements),
                        _ => gather_quads::<8>(batch, indexes, elements),
                    }
                    elements
                }
                _ => &mut *batch,
            };

            let count = elements.len() / element_size;
            second_decoded.resize(second_decoded.len().max(count), 0.0);
            let (base, values) =
                (decode_values(dtype, elements, decoded), &mut second_decoded[..count]);
            let (Self { span, sums, plan, .. }, sum_index) = (self, self.span.sum_index + start);
            if span.rule.is_statistic {
                values.copy_from_slice(base);
                sums.finalize_statistics(plan.total_weight, dtype, sum_index, values);
            } else {
                sums.finalize_values(
                    simd,
                    &plan.finalizer,
                    dtype,
                    sum_index,
                    gathered_quads,
                    (base, values),
                );
            }
            if let Some(prf) = self.dither {
                let positions = positions.ensure_length(count.next_multiple_of(POSITION_ALIGNMENT));
                if gathered_quads.is_some() {
                    let counters = u32x4::load_array(simd, [0, 1, 2, 3]) + first_counter;
                    let targets = bytemuck::cast_slice_mut(positions).as_chunks_mut().0;
                    for (target, &index) in targets.iter_mut().zip(indexes) {
                        (counters + u32::from(index) * QUAD_LENGTH as u32).store_array(target);
                    }
                    prf.convert_counters(simd, positions);
                } else {
                    prf.generate_positions(simd, first_counter, positions);
                }
                let elements = bytemuck::cast_slice_mut(elements);
                kernels::encode_dithered_halves(dtype, values, positions, elements);
            } else if dtype == FloatDtype::F32 {
                elements.copy_from_slice(bytemuck::cast_slice(values));
            } else {
                let (elements, rounded) =
                    (bytemuck::cast_slice_mut(elements), rounded.ensure_length(count));
                kernels::encode_halves(dtype, values, elements, rounded);
            }

            let Some((previous, _)) = previous else { continue };
            if gathered_quads.is_none() {
                previous.copy_from_slice(batch);
                continue;
            }
            match dtype {
                FloatDtype::F32 => scatter_quads::<16>(gathered.as_slice(), indexes, previous),
                _ => scatter_quads::<8>(gathered.as_slice(), indexes, previous),
            }
            batch.copy_from_slice(previous);
        }
    }
}

/// A quad has `SIZE` bytes.
#[inline(always)]
fn gather_quads<const SIZE: usize>(batch: &[u8], indexes: &[u16], gathered: &mut [u8]) {
    let quads = batch.as_chunks::<SIZE>().0;
    for (target, &index) in gathered.as_chunks_mut().0.iter_mut().zip(indexes) {
        *target = quads[usize::from(index)];
    }
}

#[inline(always)]
fn scatter_quads<const SIZE: usize>(gathered: &[u8], indexes: &[u16], batch: &mut [u8]) {
    let quads = batch.as_chunks_mut::<SIZE>().0;
    for (source, &index) in gathered.as_chunks().0.iter().zip(indexes) {
        quads[usize::from(index)] = *source;
    }
}
