//! The exact sums of one tile (the spec's steps 2 to 4).
//!
//! They are planes of one integer per element: one plane of terms, or with a sign election the
//! positive and the negative terms and perhaps their weights. The accumulators of `rotate` have one
//! such group of planes for each offset. Each sum is the total of an i64 and an i128 part, and the
//! i128 parts exist only while an addend that could overflow the i64 parts is in the set.

use std::ops::Range;

use mergemesh_tensor::FloatDtype;
use mergemesh_types::Weight;

use super::{
    kernels::{self, Lane, MAX_NARROW_ADDEND},
    workers::AlignedBuffer,
};
use crate::arithmetic::{Finalizer, TERM_SCALE, convert_to_f64};

/// The planes of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Planes {
    Terms = 1,
    SignedTerms = 2,
    SignedTermsAndWeights = 4,
}

#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub planes: Planes,
    pub group_count: usize,
    /// The length of each plane, a multiple of a cache line.
    pub plane_length: usize,
}

impl Shape {
    pub fn count_sums(self) -> usize {
        self.planes as usize * self.group_count * self.plane_length
    }

    /// Returns `range` of each plane of a group, and empty slices for the planes that it lacks.
    #[inline(always)]
    fn split_planes<T>(self, sums: &mut [T], group: usize, range: Range<usize>) -> [&mut [T]; 4] {
        let group_length = self.planes as usize * self.plane_length;
        let mut planes = sums[group * group_length..][..group_length].chunks_mut(self.plane_length);
        std::array::from_fn(|_| {
            planes.next().map_or(&mut [][..], |plane| &mut plane[range.clone()])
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
        let is_weight_wide = planes == Planes::SignedTermsAndWeights && integer_weight > limit;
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
            let bits = kernels::find_max_magnitude(FloatDtype::F32, bytemuck::cast_slice(values));
            f64::from(f32::from_bits(bits)) <= self.narrow_magnitude
        }
    }

    #[inline(always)]
    fn add_values<T: Lane>(&self, planes: Planes, values: &[f32], sums: [&mut [T]; 4]) {
        let Self { factor, integer_weight, .. } = *self;
        let [positive, negative, positive_weights, negative_weights] = sums;
        match planes {
            Planes::Terms => kernels::add_terms(values, factor, positive),
            Planes::SignedTerms => kernels::add_signed_terms(values, factor, positive, negative),
            Planes::SignedTermsAndWeights => {
                let (terms, weights) = ((positive, negative), (positive_weights, negative_weights));
                kernels::add_weighted_terms(values, factor, integer_weight, terms, weights);
            }
        }
    }
}

pub(super) struct TileSums {
    pub shape: Shape,
    pub narrow: AlignedBuffer,
    /// Empty, or as long as `narrow`.
    pub wide: Vec<i128>,
}

impl TileSums {
    /// Returns zero sums, in the memory of `buffer`.
    pub fn new(shape: Shape, mut narrow: AlignedBuffer) -> Self {
        let used_length = narrow.as_slice::<i64>().len().min(shape.count_sums());
        narrow.grow_to::<i64>(shape.count_sums())[..used_length].fill(0);
        Self { shape, narrow, wide: Vec::new() }
    }

    pub fn get_narrow(&self) -> &[i64] {
        &self.narrow.as_slice()[..self.shape.count_sums()]
    }

    pub fn compute_size(&self) -> usize {
        size_of_val(self.get_narrow()) + size_of_val(&*self.wide)
    }

    /// Frees the i128 parts if the last addend that needed them has been subtracted.
    pub fn shrink_sums(&mut self) {
        if self.wide.iter().all(|&sum| sum == 0) {
            self.wide = Vec::new();
        }
    }

    /// Adds `values` to the elements of `group` from index `start` on.
    #[inline(always)]
    pub fn add_values(&mut self, group: usize, start: usize, values: &[f32], addend: &Addend) {
        let (shape, range) = (self.shape, start..start + values.len());
        if addend.is_narrow(values) {
            let sums = self.narrow.grow_to::<i64>(shape.count_sums());
            addend.add_values(shape.planes, values, shape.split_planes(sums, group, range));
        } else {
            self.add_wide_values(group, range, values, addend);
        }
    }

    #[inline(never)]
    fn add_wide_values(
        &mut self,
        group: usize,
        range: Range<usize>,
        values: &[f32],
        addend: &Addend,
    ) {
        self.wide.resize(self.shape.count_sums(), 0);
        let sums = self.shape.split_planes(&mut self.wide, group, range);
        addend.add_values(self.shape.planes, values, sums);
    }

    /// Adds to `targets`, which has one group, each element's sums in the group of its offset.
    #[inline(always)]
    pub fn gather_groups(&self, offsets: &[u32], offset_step: u32, targets: &mut Self) {
        let length = self.shape.plane_length;
        let narrow_targets = targets.narrow.grow_to(targets.shape.count_sums());
        gather_planes(self.get_narrow(), length, offsets, offset_step, narrow_targets);
        if !self.wide.is_empty() {
            targets.wide.resize(targets.shape.count_sums(), 0);
            gather_planes(&self.wide, length, offsets, offset_step, &mut targets.wide);
        }
    }

    /// Replaces the base's `values`, which start at index `start` of the first group, with the model's.
    #[inline(always)]
    pub fn finalize_values(
        &self,
        finalizer: &Finalizer,
        dtype: FloatDtype,
        start: usize,
        values: &mut [f32],
    ) {
        let (largest, scale, length) = (f64::from(dtype.get_max()), finalizer.scale, values.len());
        if !self.wide.is_empty() {
            return self.finalize_wide_values(scale, largest, start, values);
        }
        let sums = self.get_narrow();
        let get_plane = |index: usize| &sums[index * self.shape.plane_length + start..][..length];
        let positive = get_plane(0);
        if self.shape.planes == Planes::Terms {
            return kernels::finalize_values(
                values,
                largest,
                #[inline(always)]
                |index| (positive[index] != 0, positive[index] as f64 * scale),
            );
        }
        let negative = get_plane(1);
        if self.shape.planes == Planes::SignedTerms {
            return kernels::finalize_values(
                values,
                largest,
                #[inline(always)]
                |index| {
                    let terms = [positive[index], negative[index]];
                    let sum = kernels::select_elected(terms, terms);
                    (sum != 0, sum as f64 * scale)
                },
            );
        }
        let (positive_weights, negative_weights) = (get_plane(2), get_plane(3));
        kernels::finalize_values(
            values,
            largest,
            #[inline(always)]
            |index| {
                let terms = [positive[index], negative[index]];
                let sum = kernels::select_elected(terms, terms);
                let weight = kernels::select_elected(
                    terms,
                    [positive_weights[index], negative_weights[index]],
                );
                (sum != 0, sum as f64 * scale / weight as f64)
            },
        );
    }

    #[inline(never)]
    fn finalize_wide_values(&self, scale: f64, largest: f64, start: usize, values: &mut [f32]) {
        let Shape { planes, plane_length, .. } = self.shape;
        let narrow = self.get_narrow();
        kernels::finalize_values(
            values,
            largest,
            #[inline(always)]
            |index| {
                let get_sum = |plane: usize| {
                    let index = plane * plane_length + start + index;
                    i128::from(narrow[index]) + self.wide[index]
                };
                let side = usize::from(planes != Planes::Terms && get_sum(0) + get_sum(1) < 0);
                let mut update = convert_to_f64(get_sum(side)) * scale;
                if planes == Planes::SignedTermsAndWeights {
                    update /= convert_to_f64(get_sum(2 + side));
                }
                (get_sum(side) != 0, update)
            },
        );
    }
}

#[inline(always)]
fn gather_planes<T: Lane>(
    sums: &[T],
    plane_length: usize,
    offsets: &[u32],
    offset_step: u32,
    targets: &mut [T],
) {
    for (group, sums) in (0..).zip(sums.chunks(targets.len().max(1))) {
        let planes = sums.chunks(plane_length.max(1)).zip(targets.chunks_mut(plane_length.max(1)));
        for (sums, targets) in planes {
            kernels::gather_sums(sums, offsets, group * offset_step, targets);
        }
    }
}
