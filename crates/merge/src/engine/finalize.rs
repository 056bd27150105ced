//! Turns the sums of one span into the model's elements.

use fearless_simd::{Level, dispatch, prelude::*, u32x4};
use mergemesh_tensor::FloatDtype;

use super::{
    kernels::{self, decode_values},
    quads::{BATCH_LENGTH, QUAD_LENGTH, QuadList, WORD_LENGTH, prefetch_line},
    selected::SelectedSums,
    tile::Span,
    vector::BatchQuads,
};
use crate::{
    AlignedBuffer,
    mask::{POSITION_ALIGNMENT, Prf},
    plan::SetPlan,
};

/// With a larger share of stale quads, finalizing all of a batch is faster than gathering those.
const MAX_GATHERED_PERCENT: usize = 80;

#[derive(Default)]
struct ValueBuffers {
    base: Vec<f32>,
    values: Vec<f32>,
    rounded: AlignedBuffer,
    positions: AlignedBuffer,
}

#[derive(Default)]
pub(super) struct FinalizerScratch {
    quads: Box<QuadList>,
    gathered: AlignedBuffer,
    buffers: ValueBuffers,
}

/// One batch of a span, by the index of its first element.
#[derive(Clone, Copy)]
pub(super) struct SpanBatch<'a> {
    pub start: usize,
    pub sums: SelectedSums<'a>,
    /// The quads of the next batch whose sums are read next. They load during this one's arithmetic.
    pub next_quads: Option<&'a QuadList>,
}

pub(super) struct SpanFinalizer<'a> {
    pub level: Level,
    pub span: &'a Span,
    pub plan: &'a SetPlan,
    pub dither: Option<Prf>,
}

impl SpanFinalizer<'_> {
    /// Replaces the base's `bytes` of the span with the model's. `output` has the span's previous
    /// bytes, which are updated too, and the bitmap of its stale quads.
    pub fn finalize_bytes(
        &self,
        sums: SelectedSums<'_>,
        bytes: &mut [u8],
        mut output: Option<(&mut [u8], &mut [u16])>,
        scratch: &mut FinalizerScratch,
    ) {
        let size = self.span.dtype.get_size();
        for start in (0..bytes.len() / size).step_by(BATCH_LENGTH) {
            let batch = SpanBatch { start, sums, next_quads: None };
            if let Some((previous, stale_quads)) = &mut output {
                self.refresh_batch(batch, bytes, previous, stale_quads, scratch);
            } else {
                let elements = bytes[start * size..].chunks_mut(BATCH_LENGTH * size).next();
                self.finalize_elements(
                    batch,
                    None,
                    elements.unwrap_or_default(),
                    &mut scratch.buffers,
                );
            }
        }
        output.into_iter().for_each(|(previous, _)| bytes.copy_from_slice(previous));
    }

    /// Finalizes the stale quads of `batch` into `output`, and clears their bits. `base`, `output` and
    /// `stale_quads` are those of the whole span.
    pub fn refresh_batch(
        &self,
        batch: SpanBatch<'_>,
        base: &[u8],
        output: &mut [u8],
        stale_quads: &mut [u16],
        FinalizerScratch { quads, gathered, buffers }: &mut FinalizerScratch,
    ) {
        let (dtype, size) = (self.span.dtype, self.span.dtype.get_size());
        let length = BATCH_LENGTH.min(base.len() / size - batch.start);
        let range = batch.start * size..(batch.start + length) * size;
        let (base, output) = (&base[range.clone()], &mut output[range]);
        let bitmap = &mut stale_quads[batch.start / WORD_LENGTH..][..length.div_ceil(WORD_LENGTH)];
        // A statistic depends on the total weight too.
        let is_dense = self.span.rule.is_statistic || batch.sums.is_wide();
        if !is_dense && bitmap.iter().fold(0, |bits, word| bits | word) == 0 {
            return;
        }
        dispatch!(self.level, simd => quads.list_bitmap(simd, bitmap));
        bitmap.fill(0);
        let stale_length = quads.get_indexes().len() * QUAD_LENGTH;
        if is_dense
            || 100 * stale_length > MAX_GATHERED_PERCENT * length
            || !length.is_multiple_of(QUAD_LENGTH)
        {
            output.copy_from_slice(base);
            return self.finalize_elements(batch, None, output, buffers);
        }
        output.chunks(64).for_each(|line| prefetch_line(line.as_ptr()));
        let pairs = quads.get_pairs();
        let elements = gathered.ensure_length(2 * pairs.len() * QUAD_LENGTH * size);
        match dtype {
            FloatDtype::F32 => gather_quads::<16>(base, pairs, elements),
            _ => gather_quads::<8>(base, pairs, elements),
        }
        self.finalize_elements(batch, Some(quads), elements, buffers);
        match dtype {
            FloatDtype::F32 => scatter_quads::<16>(elements, pairs, output),
            _ => scatter_quads::<8>(elements, pairs, output),
        }
    }

    /// Replaces the base's `elements` with the model's. They are the pairs of `quads`, or all of `batch`.
    fn finalize_elements(
        &self,
        SpanBatch { start, sums, next_quads }: SpanBatch<'_>,
        quads: Option<&QuadList>,
        elements: &mut [u8],
        ValueBuffers { base, values, rounded, positions }: &mut ValueBuffers,
    ) {
        let Self { level, span, plan, dither } = *self;
        let (dtype, sum_index) = (span.dtype, span.sum_index + start);
        let (count, first_counter) =
            (elements.len() / dtype.get_size(), span.get_first_counter() + start as u32);
        values.resize(values.len().max(count), 0.0);
        let values = &mut values[..count];
        let base = dispatch!(level, _ => decode_values(dtype, elements, base));
        if span.rule.is_statistic {
            values.copy_from_slice(base);
            sums.finalize_statistics(plan.total_weight, dtype, sum_index, values);
        } else {
            let (quads, finalizer) =
                (BatchQuads { listed: quads, next: next_quads }, &plan.finalizer);
            dispatch!(level, simd => sums.finalize_values(simd, finalizer, dtype, sum_index, quads, (base, values)));
        }
        if let Some(prf) = dither {
            let positions = positions.ensure_length(count.next_multiple_of(POSITION_ALIGNMENT));
            dispatch!(level, simd => {
                generate_positions(simd, prf, first_counter, quads, positions);
                let elements = bytemuck::cast_slice_mut(elements);
                kernels::encode_dithered_halves(dtype, values, positions, elements);
            });
        } else if dtype == FloatDtype::F32 {
            elements.copy_from_slice(bytemuck::cast_slice(values));
        } else {
            let (elements, rounded) =
                (bytemuck::cast_slice_mut(elements), rounded.ensure_length(count));
            dispatch!(level, _ => kernels::encode_halves(dtype, values, elements, rounded));
        }
    }
}

/// Fills `positions` for the pairs of `quads`, or else for consecutive elements.
#[inline(always)]
fn generate_positions<S: Simd>(
    simd: S,
    prf: Prf,
    first_counter: u32,
    quads: Option<&QuadList>,
    positions: &mut [i32],
) {
    let Some(quads) = quads else { return prf.generate_positions(simd, first_counter, positions) };
    let counters = u32x4::load_array(simd, [0, 1, 2, 3]) + first_counter;
    let targets = bytemuck::cast_slice_mut(positions).as_chunks_mut().0;
    for (target, &index) in targets.iter_mut().zip(quads.get_pairs().as_flattened()) {
        (counters + u32::from(index) * QUAD_LENGTH as u32).store_array(target);
    }
    prf.convert_counters(simd, positions);
}

/// A quad has `SIZE` bytes.
fn gather_quads<const SIZE: usize>(batch: &[u8], pairs: &[[u16; 2]], gathered: &mut [u8]) {
    let quads = batch.as_chunks::<SIZE>().0;
    for (targets, &[low, high]) in
        gathered.as_chunks_mut().0.as_chunks_mut().0.iter_mut().zip(pairs)
    {
        *targets = [quads[usize::from(low)], quads[usize::from(high)]];
    }
}

fn scatter_quads<const SIZE: usize>(gathered: &[u8], pairs: &[[u16; 2]], batch: &mut [u8]) {
    let quads = batch.as_chunks_mut::<SIZE>().0;
    for (&[first, second], &[low, high]) in gathered.as_chunks().0.as_chunks().0.iter().zip(pairs) {
        (quads[usize::from(low)], quads[usize::from(high)]) = (first, second);
    }
}
