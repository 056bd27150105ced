//! The exact sums of one tile (the spec's steps 2 to 4).
//!
//! They are planes of one integer per element: one plane of terms, or with a sign election the
//! positive and the negative terms and perhaps their weights. The accumulators of `rotate` have one
//! such group of planes for each offset. Each sum is the total of an i64 and an i128 part, and the
//! i128 parts exist only while an addend that could overflow the i64 parts is in the set.
//!
//! Small sums of weights share one plane, 32 bits each. A tile splits that plane from its own
//! content once a set needs more, so that step reads no delta.

use fearless_simd::prelude::*;
use mergemesh_tensor::FloatDtype;
use mergemesh_types::Weight;

use super::{
    kernels::{MAX_NARROW_ADDEND, find_max_magnitude, round_wide_term},
    vector::{self, MAX_LANE_COUNT, PACKED_WEIGHT_UNIT, Selector},
};
use crate::{
    AlignedBuffer,
    arithmetic::{Finalizer, TERM_SCALE},
};

/// The planes of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Planes {
    Terms = 1,
    SignedTerms = 2,
    /// The positive terms' weight is in the low half of the third plane, in [`PACKED_WEIGHT_UNIT`]s.
    SignedTermsAndPackedWeights = 3,
    SignedTermsAndWeights = 4,
}

#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub planes: Planes,
    pub group_count: usize,
    /// The length of each plane, a multiple of [`MAX_LANE_COUNT`].
    pub plane_length: usize,
}

impl Shape {
    pub fn count_sums(self) -> usize {
        self.planes as usize * self.group_count * self.plane_length
    }

    fn get_sum_index(self, group: usize, plane: usize, index: usize) -> usize {
        (group * self.planes as usize + plane) * self.plane_length + index
    }

    /// Returns the sums from index `start` on for `length` values, in each of the first `N` planes.
    #[inline(always)]
    fn split_planes<const N: usize>(
        self,
        sums: &mut [i64],
        start: usize,
        length: usize,
    ) -> [&mut [i64]; N] {
        let mut planes = sums.chunks_mut(self.plane_length);
        std::array::from_fn(|_| {
            &mut planes.next().unwrap_or_default()[start..]
                [..length.next_multiple_of(MAX_LANE_COUNT)]
        })
    }
}

/// How the values of one contribution are added or subtracted.
#[derive(Clone, Copy)]
pub(super) struct Addend {
    factor: f64,
    integer_weight: i64,
    /// Values of at most this magnitude go to the i64 parts. It is negative if none may.
    narrow_magnitude: f64,
    is_always_narrow: bool,
}

impl Addend {
    /// `capacity` bounds the count of contributions, each of which adds once to each sum.
    pub fn new(
        weight: Weight,
        is_removal: bool,
        max_magnitude: f32,
        planes: Planes,
        capacity: usize,
    ) -> Self {
        // A power of two, which a rounded term cannot exceed if its product does not.
        let limit = ((1 << 62) / capacity.next_power_of_two() as i64).min(MAX_NARROW_ADDEND);
        let factor = f64::from(weight.to_f32()) * TERM_SCALE;
        let integer_weight = weight.to_integer();
        let is_weight_wide =
            planes >= Planes::SignedTermsAndPackedWeights && integer_weight > limit;
        let narrow_magnitude = if is_weight_wide { -1.0 } else { limit as f64 / factor };
        let sign = if is_removal { -1 } else { 1 };
        Self {
            factor: factor * sign as f64,
            integer_weight: integer_weight * sign,
            narrow_magnitude,
            is_always_narrow: f64::from(max_magnitude) <= narrow_magnitude,
        }
    }

    /// The result is the same when `values` are subtracted as when they were added.
    #[inline(always)]
    fn is_narrow(&self, values: &[f32]) -> bool {
        self.is_always_narrow || {
            let bits = find_max_magnitude(FloatDtype::F32, bytemuck::cast_slice(values));
            f64::from(f32::from_bits(bits)) <= self.narrow_magnitude
        }
    }
}

/// The memory of a [`TileSums`], with any content.
#[derive(Default)]
pub(super) struct SumBuffers {
    narrow: AlignedBuffer,
    wide: AlignedBuffer,
}

pub(super) struct TileSums {
    pub shape: Shape,
    narrow: AlignedBuffer,
    /// Its content is undefined unless `is_wide`.
    wide: AlignedBuffer,
    is_wide: bool,
}

impl TileSums {
    /// Returns zero sums.
    pub fn new(shape: Shape, SumBuffers { mut narrow, wide }: SumBuffers) -> Self {
        narrow.fill_zeros::<i64>(shape.count_sums());
        Self { shape, narrow, wide, is_wide: false }
    }

    pub fn into_buffers(self) -> SumBuffers {
        SumBuffers { narrow: self.narrow, wide: self.wide }
    }

    pub fn get_narrow(&self) -> &[i64] {
        &self.narrow.as_slice()[..self.shape.count_sums()]
    }

    pub fn get_narrow_mut(&mut self) -> &mut [i64] {
        self.narrow.ensure_length(self.shape.count_sums())
    }

    /// Returns the i128 parts: none, or as many as the i64 parts.
    pub fn get_wide(&self) -> &[i128] {
        &self.wide.as_slice()[..if self.is_wide { self.shape.count_sums() } else { 0 }]
    }

    /// Returns the i128 parts, which start at zero if there were none.
    pub fn widen_sums(&mut self) -> &mut [i128] {
        if !std::mem::replace(&mut self.is_wide, true) {
            self.wide.fill_zeros::<i128>(self.shape.count_sums());
        }
        self.wide.ensure_length(self.shape.count_sums())
    }

    pub fn compute_size(&self) -> usize {
        size_of_val(self.get_narrow()) + size_of_val(self.get_wide())
    }

    pub fn copy_from(&mut self, source: &Self) {
        (self.shape, self.is_wide) = (source.shape, source.is_wide);
        self.get_narrow_mut().copy_from_slice(source.get_narrow());
        self.wide.ensure_length(source.get_wide().len()).copy_from_slice(source.get_wide());
    }

    /// Prepares for adding or subtracting `weights`, after which the set has `total_weight`.
    pub fn reserve_weights(
        &mut self,
        total_weight: i128,
        mut weights: impl Iterator<Item = Weight>,
    ) {
        if self.shape.planes == Planes::SignedTermsAndPackedWeights
            && (total_weight >= i128::from(PACKED_WEIGHT_UNIT) << 32
                || weights.any(|weight| weight.to_integer() % PACKED_WEIGHT_UNIT != 0))
        {
            self.unpack_weights();
        }
    }

    /// Gives each sum of weights a plane of its own, if they are packed.
    pub fn unpack_weights(&mut self) {
        if self.shape.planes != Planes::SignedTermsAndPackedWeights {
            return;
        }
        self.shape.planes = Planes::SignedTermsAndWeights;
        let (count, length) = (self.shape.count_sums(), self.shape.plane_length);
        let (positives, negatives) =
            self.narrow.ensure_length::<i64>(count)[2 * length..].split_at_mut(length);
        for (positive, negative) in positives.iter_mut().zip(negatives) {
            [*positive, *negative] = split_weights(*positive);
        }
        if self.is_wide {
            let (positives, negatives) = self.widen_sums()[2 * length..].split_at_mut(length);
            for (positive, negative) in positives.iter_mut().zip(negatives) {
                [*positive, *negative] = split_weights(*positive as i64).map(i128::from);
            }
        }
    }

    /// Removes the i128 parts if the last addend that needed them has been subtracted.
    pub fn shrink_sums(&mut self) {
        self.is_wide = self.get_wide().iter().any(|&sum| sum != 0);
    }

    pub fn free_unused_memory(&mut self) {
        if !self.is_wide {
            self.wide = AlignedBuffer::default();
        }
    }

    /// Adds the selected `values` to the elements of `group` from index `start` on, which is a
    /// multiple of [`MAX_LANE_COUNT`].
    #[inline(always)]
    pub fn add_values<S: Simd>(
        &mut self,
        simd: S,
        (group, start): (usize, usize),
        values: &[f32],
        selector: impl Selector<S>,
        addend: &Addend,
    ) {
        if !addend.is_narrow(values) {
            return vector::visit_selected(
                simd,
                values,
                selector,
                #[inline(always)]
                |index, values| {
                    self.add_wide_values(group, start + index, values.as_slice(), addend)
                },
            );
        }
        let (shape, length) = (self.shape, values.len());
        let sums =
            &mut self.narrow.ensure_length(shape.count_sums())[shape.get_sum_index(group, 0, 0)..];
        let factors = (addend.factor, addend.integer_weight);
        match shape.planes {
            Planes::Terms => {
                let planes = shape.split_planes::<1>(sums, start, length);
                vector::add_terms(simd, values, selector, factors, planes);
            }
            Planes::SignedTerms => {
                let planes = shape.split_planes::<2>(sums, start, length);
                vector::add_terms(simd, values, selector, factors, planes);
            }
            Planes::SignedTermsAndPackedWeights => {
                let planes = shape.split_planes::<3>(sums, start, length);
                vector::add_terms(simd, values, selector, factors, planes);
            }
            Planes::SignedTermsAndWeights => {
                let planes = shape.split_planes::<4>(sums, start, length);
                vector::add_terms(simd, values, selector, factors, planes);
            }
        }
    }

    #[inline(never)]
    fn add_wide_values(&mut self, group: usize, start: usize, values: &[f32], addend: &Addend) {
        let (shape, wide) = (self.shape, self.widen_sums());
        for (index, &value) in (start..).zip(values) {
            let term = round_wide_term(f64::from(value) * addend.factor);
            let side = usize::from(shape.planes != Planes::Terms && value < 0.0);
            wide[shape.get_sum_index(group, side, index)] += term;
            let weight = addend.integer_weight * i64::from(term != 0);
            let (plane, weight) = match shape.planes {
                Planes::Terms | Planes::SignedTerms => continue,
                Planes::SignedTermsAndPackedWeights => {
                    (2, i128::from(weight / PACKED_WEIGHT_UNIT) << (32 * side))
                }
                Planes::SignedTermsAndWeights => (2 + side, weight.into()),
            };
            wide[shape.get_sum_index(group, plane, index)] += weight;
        }
    }

    /// Sets `targets`, which has one group, to each element's sums in the group of its rotation.
    pub fn gather_groups(&self, rotations: &[u32], targets: &mut Self) {
        gather_planes(self.get_narrow(), rotations, targets.get_narrow_mut());
        if self.is_wide {
            gather_planes(self.get_wide(), rotations, targets.widen_sums());
        }
    }

    /// Replaces the base's `values`, which start at index `start` of the first group, with the model's.
    #[inline(always)]
    pub fn finalize_values<S: Simd>(
        &self,
        simd: S,
        finalizer: &Finalizer,
        dtype: FloatDtype,
        start: usize,
        values: &mut [f32],
    ) {
        if self.is_wide {
            return self.finalize_wide_values(finalizer, dtype, start, values);
        }
        let (largest, scale) = (dtype.get_max(), finalizer.scale);
        let (sums, length) = (self.get_narrow(), values.len().next_multiple_of(MAX_LANE_COUNT));
        let get_plane = |plane| &sums[self.shape.get_sum_index(0, plane, start)..][..length];
        match self.shape.planes {
            Planes::Terms => vector::finalize_values(simd, [get_plane(0)], scale, largest, values),
            Planes::SignedTerms => {
                vector::finalize_values(simd, [0, 1].map(get_plane), scale, largest, values);
            }
            Planes::SignedTermsAndPackedWeights => {
                vector::finalize_values(simd, [0, 1, 2].map(get_plane), scale, largest, values);
            }
            Planes::SignedTermsAndWeights => {
                vector::finalize_values(simd, [0, 1, 2, 3].map(get_plane), scale, largest, values);
            }
        }
    }

    /// Returns the sum at `index` of a plane of the first group.
    fn get_sum(&self, plane: usize, index: usize) -> i128 {
        let index = self.shape.get_sum_index(0, plane, index);
        i128::from(self.get_narrow()[index]) + self.get_wide().get(index).unwrap_or(&0)
    }

    /// Like [`Self::finalize_values`] for a running statistic, which is too short to vectorize.
    #[inline(never)]
    pub fn finalize_statistics(
        &self,
        total_weight: i128,
        dtype: FloatDtype,
        start: usize,
        values: &mut [f32],
    ) {
        let term_planes = 0..self.shape.planes.min(Planes::SignedTerms) as usize;
        let finalizer = Finalizer::for_statistics();
        for (index, value) in (start..).zip(values) {
            let sum = term_planes.clone().map(|plane| self.get_sum(plane, index)).sum();
            *value = finalizer.compute_value(dtype, *value, sum, total_weight).unwrap_or(*value);
        }
    }

    #[inline(never)]
    fn finalize_wide_values(
        &self,
        finalizer: &Finalizer,
        dtype: FloatDtype,
        start: usize,
        values: &mut [f32],
    ) {
        let planes = self.shape.planes;
        for (index, value) in (start..).zip(values) {
            let get_sum = |plane: usize| self.get_sum(plane, index);
            let side = usize::from(planes != Planes::Terms && get_sum(0) + get_sum(1) < 0);
            let weight = match planes {
                Planes::Terms | Planes::SignedTerms => 0,
                Planes::SignedTermsAndPackedWeights => {
                    split_weights(get_sum(2) as i64)[side].into()
                }
                Planes::SignedTermsAndWeights => get_sum(2 + side),
            };
            *value =
                finalizer.compute_value(dtype, *value, get_sum(side), weight).unwrap_or(*value);
        }
    }
}

/// Returns the integer weights of the positive and of the negative terms.
fn split_weights(packed: i64) -> [i64; 2] {
    [packed as u32, (packed >> 32) as u32].map(|weight| i64::from(weight) * PACKED_WEIGHT_UNIT)
}

/// `rotations` has the length of a plane, and `targets` that of a group.
fn gather_planes<T: Copy>(sums: &[T], rotations: &[u32], targets: &mut [T]) {
    let (group_length, plane_length) = (targets.len(), rotations.len().max(1));
    for (start, targets) in (0..).step_by(plane_length).zip(targets.chunks_mut(plane_length)) {
        for ((index, target), &rotation) in (start..).zip(targets).zip(rotations) {
            *target = sums[rotation as usize * group_length + index];
        }
    }
}
