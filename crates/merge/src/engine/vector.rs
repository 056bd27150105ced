//! The loops over i64 sums, in explicit SIMD. They mix 32-bit and 64-bit lanes, where the compiler's
//! own vectorization uses half of each register or none. `dispatch!` compiles them for every level.
//!
//! `N` is the count of planes, and `IS_INLINE` is whether the low bits of a sum are its weight.

#![expect(
    clippy::needless_range_loop,
    reason = "without LTO, an iterator adapter is not inlined here, and spills the vectors"
)]

use fearless_simd::{f32x8, f64x4, f64x8, i64x4, i64x8, prelude::*, u32x8, u64x8};

use super::{
    kernels::ROUNDING_BIAS,
    planes::{PACKED_WEIGHT_BIT_COUNT, WeightFactors},
    quads::{
        BATCH_LENGTH, PREFETCHED_QUAD_COUNT, QUAD_LENGTH, QuadList, TrimmedValues, prefetch_line,
    },
};

/// The most f32 lanes of any level. A slice of sums is padded to a multiple of this.
pub(super) const MAX_LANE_COUNT: usize = 16;
/// In sums. The CPU's own prefetcher starts again at each page.
const PREFETCH_DISTANCE: usize = 256;

/// The pairs of quads that one loop of the finalizer takes before the other loop does.
const GROUP_LENGTH: usize = 32;

/// The sums of one quad, by plane.
pub(super) type QuadSums<const N: usize> = [[i64; QUAD_LENGTH]; N];

/// Returns which lanes of a vector of values are kept. It is called once for each vector, in order,
/// with the index of the vector's first value.
pub(super) trait Selector<S: Simd>: FnMut(usize, S::f32s) -> S::mask32s {}

impl<S: Simd, F: FnMut(usize, S::f32s) -> S::mask32s> Selector<S> for F {}

/// Calls `visit` with the index of each vector of `values`, and zeroes in the lanes that are not
/// kept or are past the end.
#[inline(always)]
pub(super) fn visit_selected<S: Simd>(
    simd: S,
    values: &[f32],
    mut selector: impl Selector<S>,
    mut visit: impl FnMut(usize, S::f32s),
) {
    let (zero, vectors) = (S::f32s::splat(simd, 0.0), values.chunks_exact(S::f32s::LEN));
    let (remainder, mut index) = (vectors.remainder(), 0);
    for vector in vectors {
        let vector = S::f32s::from_slice(simd, vector);
        visit(index, selector(index, vector).select(vector, zero));
        index += S::f32s::LEN;
    }
    if !remainder.is_empty() {
        let mut vector = zero;
        vector.as_mut_slice()[..remainder.len()].copy_from_slice(remainder);
        visit(index, selector(index, vector).select(vector, zero));
    }
}

/// What turns a value into the addends of a layout of [`super::planes::Planes`].
#[derive(Clone, Copy)]
pub(super) struct TermFactors {
    /// It and `weight` are negative to subtract, which is exact because the rounding is symmetric.
    pub factor: f64,
    /// In the layout's code.
    pub weight: i64,
    pub shift: u32,
    /// Whether a term may exceed [`super::kernels::MAX_SMALL_TERM`].
    pub is_large: bool,
}

impl TermFactors {
    /// Returns `values * factor`, rounded to the nearest integer with ties to even.
    #[inline(always)]
    fn round_terms<S: Simd, F, I>(self, simd: S, values: F) -> I
    where
        F: SimdFloat<S, Element = f64>,
        I: SimdInt<S, Element = i64, ByteVector = F::ByteVector>,
    {
        let (factor, bias) = (self.factor, F::splat(simd, ROUNDING_BIAS));
        // The product is exact, so it makes no difference whether the level fuses it with a sum.
        if !self.is_large {
            return values.mul_add(factor, bias).bitcast::<I>() - bias.bitcast::<I>();
        }
        // The nearest multiple of 2^32 is even, so the exact remainder has the product's ties.
        let high_bias = F::splat(simd, ROUNDING_BIAS * (1u64 << 32) as f64);
        let high = values.mul_add(factor, high_bias);
        let low = values.mul_add(factor, high_bias - high) + bias;
        (high.bitcast::<I>() << 32) + (low.bitcast::<I>() - bias.bitcast::<I>())
    }

    /// Adds the `values` above `largest_dropped` in magnitude. One plane takes all values.
    #[inline(always)]
    fn add_quad<S: Simd, const N: usize, const IS_INLINE: bool>(
        self,
        simd: S,
        values: &[f32; QUAD_LENGTH],
        largest_dropped: f64,
        sums: &mut [i64x4<S>; 4],
    ) {
        let [a, b, c, d] = *values;
        let values = f64x4::load_array(simd, [a.into(), b.into(), c.into(), d.into()]);
        let (term, weight) = (self.round_terms::<S, _, i64x4<S>>(simd, values), self.weight);
        if N == 1 {
            return sums[0] += term;
        }
        let word = if IS_INLINE { (term << self.shift) + weight } else { term };
        let is_positive = values.simd_gt(largest_dropped).to_vector();
        let is_negative = values.simd_lt(-largest_dropped).to_vector();
        sums[0] += is_positive & word;
        sums[1] += is_negative & word;
        if N == 3 {
            sums[2] += (is_positive & weight) | (is_negative & (weight << PACKED_WEIGHT_BIT_COUNT));
        } else if N == 4 {
            sums[2] += is_positive & weight;
            sums[3] += is_negative & weight;
        }
    }
}

#[inline(always)]
fn load_quad<S: Simd, const N: usize>(simd: S, sums: &QuadSums<N>) -> [i64x4<S>; 4] {
    let mut vectors = [i64x4::splat(simd, 0); 4];
    for plane in 0..N {
        vectors[plane] = i64x4::load_array_ref(simd, &sums[plane]);
    }
    vectors
}

#[inline(always)]
fn store_quad<S: Simd, const N: usize>(vectors: [i64x4<S>; 4], sums: &mut QuadSums<N>) {
    for plane in 0..N {
        vectors[plane].store_array(&mut sums[plane]);
    }
}

#[inline(always)]
fn prefetch_quad<const N: usize>(sums: *const QuadSums<N>, index: u16) {
    let planes = sums.wrapping_add(index.into()).cast::<[i64; QUAD_LENGTH]>();
    prefetch_line(planes);
    if N > 2 {
        prefetch_line(planes.wrapping_add(N - 1));
    }
}

/// Adds the selected `values` to all quads of `sums`, which have no weights.
#[inline(always)]
pub(super) fn add_terms<S: Simd, const N: usize>(
    simd: S,
    values: &[f32],
    selector: impl Selector<S>,
    factors: TermFactors,
    sums: &mut [QuadSums<N>],
) {
    visit_selected(
        simd,
        values,
        selector,
        #[inline(always)]
        |index, values| {
            let quads = &mut sums[index / QUAD_LENGTH..][..S::f32s::LEN / QUAD_LENGTH];
            if N == 1 {
                let sums = quads.as_flattened_mut().as_flattened_mut();
                let (low, high) = values.widen();
                for half in 0..2 {
                    let terms: S::i64s = factors.round_terms(simd, [low, high][half]);
                    let sums = &mut sums[half * S::i64s::LEN..][..S::i64s::LEN];
                    (S::i64s::from_slice(simd, sums) + terms).store_slice(sums);
                }
            } else {
                for index in 0..quads.len() {
                    let (values, sums) =
                        (&values.as_slice().as_chunks().0[index], &mut quads[index]);
                    let mut vectors = load_quad(simd, sums);
                    factors.add_quad::<S, N, false>(simd, values, 0.0, &mut vectors);
                    store_quad(vectors, sums);
                }
            }
            for line in 0..(N * S::f32s::LEN).div_ceil(8) {
                prefetch_line(
                    quads.as_ptr().cast::<i64>().wrapping_add(8 * line + PREFETCH_DISTANCE),
                );
            }
        },
    );
}

/// Adds one delta to the `quads` of `sums`. Of two deltas, the second has the opposite `factors`.
#[inline(always)]
pub(super) fn add_quads<S: Simd, const N: usize, const IS_INLINE: bool, const COUNT: usize>(
    simd: S,
    deltas: [TrimmedValues<'_>; COUNT],
    factors: TermFactors,
    quads: &QuadList,
    sums: &mut [QuadSums<N>],
) {
    let (indexes, address) = (quads.get_indexes(), sums.as_ptr());
    for position in 0..indexes.len().min(PREFETCHED_QUAD_COUNT) {
        prefetch_quad(address, indexes[position]);
    }
    let opposite = TermFactors { factor: -factors.factor, weight: -factors.weight, ..factors };
    let (first, last) = (deltas[0], deltas[COUNT - 1]);
    let first_values = &first.values.as_chunks().0[..sums.len()];
    let last_values = &last.values.as_chunks().0[..sums.len()];
    let (first_dropped, last_dropped) = (first.largest_dropped.into(), last.largest_dropped.into());
    for position in 0..indexes.len() {
        prefetch_quad(address, quads.get_prefetched_index(position));
        let index = usize::from(indexes[position]);
        let vectors = &mut load_quad(simd, &sums[index]);
        factors.add_quad::<S, N, IS_INLINE>(simd, &first_values[index], first_dropped, vectors);
        if COUNT == 2 {
            opposite.add_quad::<S, N, IS_INLINE>(simd, &last_values[index], last_dropped, vectors);
        }
        store_quad(*vectors, &mut sums[index]);
    }
}

/// What turns the sums of a layout into the model's values.
#[derive(Clone, Copy)]
pub(super) struct UpdateFactors {
    pub scale: f64,
    pub weights: WeightFactors,
    pub shift: u32,
    /// The largest finite value of the model's dtype.
    pub largest: f32,
}

/// The quads that one batch finalizes, unless it has all, and those to prefetch of the next batch.
#[derive(Clone, Copy)]
pub(super) struct BatchQuads<'a> {
    pub listed: Option<&'a QuadList>,
    pub next: Option<&'a QuadList>,
}

/// Which sums belong to consecutive values.
#[derive(Clone, Copy)]
pub(super) enum QuadSelection<'a> {
    Consecutive,
    /// The pairs of this list.
    Listed(&'a QuadList),
    /// Each element's sums in the group of its rotation. A group has `group_length` quads.
    Rotated {
        rotations: &'a [u32],
        group_count: usize,
        group_length: usize,
    },
}

/// The spec's steps 3 and 4, up to the rounding to f32. `base` and `values` are separate, since the
/// compiler turns an update in place into a masked store, which is slow on AMD.
#[inline(always)]
pub(super) fn finalize_values<S: Simd, const N: usize, const IS_INLINE: bool>(
    simd: S,
    sums: &[QuadSums<N>],
    (selection, next_quads): (QuadSelection<'_>, Option<&QuadList>),
    factors: UpdateFactors,
    base: &[f32],
    values: &mut [f32],
) {
    // Without a next batch, the sums of this one may still be in memory.
    let next_sums = sums.as_ptr().wrapping_add(BATCH_LENGTH / QUAD_LENGTH);
    let prefetched = match (next_quads, selection) {
        (Some(quads), _) => (next_sums, quads.get_pairs()),
        (None, QuadSelection::Listed(quads)) => {
            (sums.as_ptr(), quads.get_pairs().get(GROUP_LENGTH..).unwrap_or_default())
        }
        _ => (next_sums, &[][..]),
    };
    match selection {
        QuadSelection::Listed(quads) => {
            let pairs = quads.get_pairs();
            factors.finalize_pairs::<S, N, IS_INLINE>(
                simd,
                (base, values),
                prefetched,
                #[inline(always)]
                |index| load_pair(simd, sums, pairs[index][0].into(), pairs[index][1].into()),
            );
        }
        QuadSelection::Rotated { rotations, group_count, group_length } if !IS_INLINE && N <= 2 => {
            let rotations = rotations.as_chunks().0;
            factors.finalize_pairs::<S, N, IS_INLINE>(
                simd,
                (base, values),
                prefetched,
                #[inline(always)]
                |index| {
                    let (low, high) = u32x8::load_array_ref(simd, &rotations[index]).widen();
                    let mut words = load_pair(simd, sums, 2 * index, 2 * index + 1);
                    for group in 1..group_count {
                        let start = group * group_length + 2 * index;
                        let group_words = load_pair(simd, sums, start, start + 1);
                        let is_selected = low.combine(high).simd_eq(group as u64);
                        for plane in 0..N {
                            words[plane] = is_selected.select(group_words[plane], words[plane]);
                        }
                    }
                    words
                },
            );
        }
        QuadSelection::Rotated { .. } => unreachable!("sums with weights have one group"),
        QuadSelection::Consecutive => {
            factors.finalize_pairs::<S, N, IS_INLINE>(
                simd,
                (base, values),
                prefetched,
                #[inline(always)]
                |index| {
                    let address = sums.as_ptr().wrapping_add(2 * index).cast::<i64>();
                    for line in 0..N {
                        prefetch_line(address.wrapping_add(8 * line + PREFETCH_DISTANCE));
                    }
                    load_pair(simd, sums, 2 * index, 2 * index + 1)
                },
            );
        }
    }
}

/// Returns each plane's words of the quads at `low_index` and `high_index`.
#[inline(always)]
fn load_pair<S: Simd, const N: usize>(
    simd: S,
    sums: &[QuadSums<N>],
    low_index: usize,
    high_index: usize,
) -> [i64x8<S>; 4] {
    let (low, high) = (load_quad(simd, &sums[low_index]), load_quad(simd, &sums[high_index]));
    let mut words = [i64x8::splat(simd, 0); 4];
    for plane in 0..N {
        words[plane] = low[plane].combine(high[plane]);
    }
    words
}

impl UpdateFactors {
    /// `load_words` returns the sums of the pair of quads at an index. `prefetched` has the indexes of other
    /// quads from an address.
    ///
    /// One loop would have a dependency chain of 60 cycles, of which a CPU overlaps less than two.
    #[inline(always)]
    fn finalize_pairs<S: Simd, const N: usize, const IS_INLINE: bool>(
        self,
        simd: S,
        (base, values): (&[f32], &mut [f32]),
        (address, prefetched): (*const QuadSums<N>, &[[u16; 2]]),
        load_words: impl Fn(usize) -> [i64x8<S>; 4],
    ) {
        let (base_vectors, remainder) = base.as_chunks();
        let (vectors, last_values) = values[..base.len()].as_chunks_mut();
        let mut elected = [[f64x8::splat(simd, 0.0); 2]; GROUP_LENGTH];
        for start in (0..vectors.len()).step_by(GROUP_LENGTH) {
            let length = GROUP_LENGTH.min(vectors.len() - start);
            for index in 0..length {
                if let Some(pair) = prefetched.get(start + index) {
                    prefetch_quad(address, pair[0]);
                }
                elected[index] =
                    self.elect_sums::<S, N, IS_INLINE>(simd, load_words(start + index));
            }
            let (base_vectors, vectors) =
                (&base_vectors[start..][..length], &mut vectors[start..][..length]);
            for index in 0..length {
                if let Some(pair) = prefetched.get(start + index) {
                    prefetch_quad(address, pair[1]);
                }
                vectors[index] =
                    self.add_update::<S, N, IS_INLINE>(simd, elected[index], &base_vectors[index]);
            }
        }
        if !remainder.is_empty() {
            let mut base = [0.0; _];
            base[..remainder.len()].copy_from_slice(remainder);
            let elected = self.elect_sums::<S, N, IS_INLINE>(simd, load_words(vectors.len()));
            let values = self.add_update::<S, N, IS_INLINE>(simd, elected, &base);
            last_values.copy_from_slice(&values[..remainder.len()]);
        }
    }

    /// Returns the model's values, for a result of [`Self::elect_sums`].
    #[inline(always)]
    fn add_update<S: Simd, const N: usize, const IS_INLINE: bool>(
        self,
        simd: S,
        [sum, weight]: [f64x8<S>; 2],
        base: &[f32; 2 * QUAD_LENGTH],
    ) -> [f32; 2 * QUAD_LENGTH] {
        // The division is exact: with weights, the last factor of `scale` is 2^33, and `shift` is at most 32.
        let update = sum * (self.scale / (1u64 << self.shift) as f64);
        let update = if IS_INLINE || N > 2 { update / weight } else { update };
        let base = f32x8::load_array_ref(simd, base);
        let ((low, high), (low_update, high_update)) = (base.widen(), update.split());
        // Rounding is monotonic and `largest` is an f32, so it commutes with the clamp.
        let value = (low + low_update).narrow(high + high_update);
        let (low_sum, high_sum) = sum.split();
        let is_unchanged = low_sum.simd_eq(0.0).narrow(high_sum.simd_eq(0.0)) | !base.is_finite();
        is_unchanged.select(base, value.max(-self.largest).min(self.largest)).to_array()
    }

    /// Returns the elected sums times 2 to the power of `shift`, and their weights if the layout has any.
    #[inline(always)]
    fn elect_sums<S: Simd, const N: usize, const IS_INLINE: bool>(
        self,
        simd: S,
        [positive, negative, positive_weight, negative_weight]: [i64x8<S>; 4],
    ) -> [f64x8<S>; 2] {
        let weight_mask = if IS_INLINE { (1 << self.shift) - 1 } else { 0 };
        // One weight below the sum's last bit cannot change its sign.
        let is_negative = ((positive & !weight_mask) + negative).simd_lt(0);
        let word = if N == 1 { positive } else { is_negative.select(negative, positive) };
        let sum: f64x8<S> = (word & !weight_mask).to_float();
        let code: u64x8<S> = match N {
            2 if IS_INLINE => (word & weight_mask).bitcast(),
            3 => {
                let packed: u64x8<S> = positive_weight.bitcast();
                is_negative.select(packed >> PACKED_WEIGHT_BIT_COUNT, packed & u64::from(u32::MAX))
            }
            4 => return [sum, is_negative.select(negative_weight, positive_weight).to_float()],
            _ => return [sum; 2],
        };
        // The last bit of this number is worth 1.
        let bias = f64x8::splat(simd, (1u64 << 52) as f64);
        let code = f64x8::from_bits(code | bias.to_bits()) - bias;
        let weight = match self.weights {
            WeightFactors::Decimal { step_share, step_factor, code_factor } if IS_INLINE => {
                let step_count = code.mul_add(step_share, ROUNDING_BIAS) - ROUNDING_BIAS;
                step_count.mul_add(step_factor, code * code_factor).round_ties_even()
            }
            // Both factors are exact, so the weight is rounded once.
            WeightFactors::Unit(code_factor) | WeightFactors::Decimal { code_factor, .. } => {
                code * code_factor
            }
        };
        [sum, weight]
    }
}
