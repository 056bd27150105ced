//! The sums that a set's model is computed from (the spec's step 4). Under `rotate`, those are each
//! element's sums in the group of its rotation.

use fearless_simd::prelude::*;
use mergemesh_tensor::FloatDtype;

use super::{
    planes::Planes,
    quads::QUAD_LENGTH,
    sums::{TileSums, dispatch_planes},
    vector::{self, BatchQuads, QuadSelection, UpdateFactors},
};
use crate::arithmetic::Finalizer;

#[derive(Clone, Copy)]
pub(super) struct SelectedSums<'a> {
    pub sums: &'a TileSums,
    /// Each element's group, or empty if there is only one.
    pub rotations: &'a [u32],
}

impl SelectedSums<'_> {
    pub fn is_wide(self) -> bool {
        !self.sums.get_wide().is_empty()
    }

    /// Fills `values` with the model's, for the `base` values from index `start` on. With listed `quads`,
    /// both are those of its pairs, and the sums have one group and no i128 parts.
    #[inline(always)]
    pub fn finalize_values<S: Simd>(
        self,
        simd: S,
        finalizer: &Finalizer,
        dtype: FloatDtype,
        start: usize,
        quads: BatchQuads<'_>,
        (base, values): (&[f32], &mut [f32]),
    ) {
        if self.is_wide() {
            values.copy_from_slice(base);
            return self.finalize_wide_values(finalizer, dtype, start, values);
        }
        let (shape, planes) = (self.sums.shape, self.sums.shape.planes);
        let factors = UpdateFactors {
            scale: finalizer.scale,
            weights: planes.get_weight_code().compute_factors(),
            shift: planes.get_shift(),
            largest: dtype.get_max(),
        };
        let selection = match quads.listed {
            Some(quads) => QuadSelection::Listed(quads),
            None if self.rotations.is_empty() => QuadSelection::Consecutive,
            None => QuadSelection::Rotated {
                rotations: &self.rotations[start..],
                group_count: shape.group_count,
                group_length: shape.plane_length / QUAD_LENGTH,
            },
        };
        let sums = self.sums.get_narrow()[shape.get_sum_index(0, 0, start)..].as_chunks().0;
        macro_rules! finalize_values {
            ($plane_count:literal, $is_inline:literal) => {
                vector::finalize_values::<S, $plane_count, $is_inline>(
                    simd,
                    sums.as_chunks().0,
                    (selection, quads.next),
                    factors,
                    base,
                    values,
                )
            };
        }
        dispatch_planes!(planes, finalize_values);
    }

    /// Returns the sum at `index` of a plain plane.
    fn get_sum(self, plane: usize, index: usize) -> i128 {
        let (sums, group) = (self.sums, self.rotations.get(index).map_or(0, |&it| it as usize));
        let index = sums.shape.get_sum_index(group, plane, index);
        let narrow = sums.get_narrow()[index] >> sums.shape.planes.get_shift();
        i128::from(narrow) + sums.get_wide().get(index).unwrap_or(&0)
    }

    /// Replaces the base's `values` of a running statistic, which is too short to vectorize.
    #[inline(never)]
    pub fn finalize_statistics(
        self,
        total_weight: i128,
        dtype: FloatDtype,
        start: usize,
        values: &mut [f32],
    ) {
        let term_planes = 0..self.sums.shape.planes.count_planes().min(2);
        let finalizer = Finalizer::for_statistics();
        for (index, value) in (start..).zip(values) {
            let sum = term_planes.clone().map(|plane| self.get_sum(plane, index)).sum();
            *value = finalizer.compute_value(dtype, *value, sum, total_weight).unwrap_or(*value);
        }
    }

    #[inline(never)]
    fn finalize_wide_values(
        self,
        finalizer: &Finalizer,
        dtype: FloatDtype,
        start: usize,
        values: &mut [f32],
    ) {
        let planes = self.sums.shape.planes;
        for (index, value) in (start..).zip(values) {
            let get_sum = |plane: usize| self.get_sum(plane, index);
            let side = usize::from(planes != Planes::Terms && get_sum(0) + get_sum(1) < 0);
            let weight = if planes.has_weights() { get_sum(2 + side) } else { 0 };
            *value =
                finalizer.compute_value(dtype, *value, get_sum(side), weight).unwrap_or(*value);
        }
    }
}
