//! The exact sums of one tile (the spec's steps 2 to 4).
//!
//! They are [`Planes`] of one i64 per element, interleaved by quads. The accumulators of `rotate` have one such group of
//! planes for each offset. A tile knows a bound on its sums, which grows with each addend and is
//! measured again when it reaches the layout's limit. If the sums really need more bits, the tile
//! converts its own content to a larger layout, and in the end adds an i128 part to each sum. It
//! converts back once they shrink, so no step reads a delta.

use fearless_simd::{Level, dispatch, prelude::*};
use mergemesh_types::Weight;
use serde::{Deserialize, Serialize};

use super::{
    kernels::{MAX_SMALL_TERM, round_wide_term},
    planes::{MAX_NARROW_SUM, Planes, WeightRange},
    quads::{QUAD_LENGTH, QuadList, TrimmedValues},
    vector::{self, QuadSums, Selector, TermFactors},
};
use crate::{AlignedBuffer, arithmetic::TERM_SCALE};

/// A smaller layout must hold this many times the sums, so that no tile converts back and forth.
const SHRINK_MARGIN: u128 = 4;

/// Calls the macro `$run` with the constant parameters of the vector loops for `$planes`.
macro_rules! dispatch_planes {
    ($planes:expr, $run:ident) => {
        match $planes {
            Planes::Terms => $run!(1, false),
            Planes::SignedTerms => $run!(2, false),
            Planes::InlineWeights { .. } => $run!(2, true),
            Planes::PackedWeights { .. } => $run!(3, false),
            Planes::SeparateWeights => $run!(4, false),
        }
    };
}

pub(super) use dispatch_planes;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Shape {
    pub planes: Planes,
    pub group_count: usize,
    /// The length of each plane, a multiple of [`vector::MAX_LANE_COUNT`].
    pub plane_length: usize,
}

impl Shape {
    pub fn count_sums(self) -> usize {
        self.planes.count_planes() * self.group_count * self.plane_length
    }

    pub fn get_sum_index(self, group: usize, plane: usize, index: usize) -> usize {
        let first_index = group * self.plane_length + index / QUAD_LENGTH * QUAD_LENGTH;
        first_index * self.planes.count_planes() + plane * QUAD_LENGTH + index % QUAD_LENGTH
    }
}

/// How the values of one contribution are added or subtracted.
#[derive(Clone, Copy)]
pub(super) struct Addend {
    factor: f64,
    integer_weight: i64,
    /// No term has a larger magnitude.
    pub max_term: u128,
}

impl Addend {
    pub fn new(weight: Weight, is_removal: bool, max_magnitude: f32) -> Self {
        let sign = if is_removal { -1 } else { 1 };
        let factor = f64::from(weight.to_f32()) * TERM_SCALE * sign as f64;
        Self { factor, integer_weight: weight.to_integer() * sign, max_term: 0 }
            .with_magnitude(max_magnitude)
    }

    fn with_magnitude(self, max_magnitude: f32) -> Self {
        Self { max_term: (self.factor.abs() * f64::from(max_magnitude)) as u128 + 1, ..self }
    }

    /// Returns this addend with a bound that also covers `other`.
    pub fn join_bound(self, other: Self) -> Self {
        Self { max_term: self.max_term + other.max_term, ..self }
    }

    /// Returns the largest magnitude whose term rounds to zero.
    pub fn find_largest_vanishing(&self) -> f32 {
        let magnitude = (0.5 / self.factor.abs()) as f32;
        let is_vanishing = f64::from(magnitude) * self.factor.abs() <= 0.5;
        if is_vanishing { magnitude } else { magnitude.next_down() }
    }

    fn compute_factors(&self, planes: Planes) -> TermFactors {
        let weight = planes.get_weight_code().encode_weight(self.integer_weight.abs());
        TermFactors {
            factor: self.factor,
            weight: weight * self.integer_weight.signum(),
            shift: planes.get_shift(),
            is_large: self.max_term > MAX_SMALL_TERM,
        }
    }

    /// Returns the most that it changes a sum in a plain plane of `planes`.
    fn get_max_change(&self, planes: Planes) -> u128 {
        let has_plain_weights = planes == Planes::SeparateWeights;
        self.max_term.max(if has_plain_weights {
            self.integer_weight.unsigned_abs().into()
        } else {
            0
        })
    }
}

/// What a tile knows about its sums without reading them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct SumRange {
    weights: WeightRange,
    /// No i64 part in a plain plane has a larger magnitude.
    max_sum: u128,
    /// Whether the sums may be far below `max_sum`.
    is_loose: bool,
}

/// The memory of a [`TileSums`], with any content.
#[derive(Default)]
pub(super) struct SumBuffers {
    narrow: AlignedBuffer,
    wide: AlignedBuffer,
}

pub(super) struct TileSums {
    pub shape: Shape,
    pub range: SumRange,
    narrow: AlignedBuffer,
    /// Its content is undefined unless `is_wide`, which implies that every plane is plain.
    wide: AlignedBuffer,
    is_wide: bool,
}

impl TileSums {
    /// Returns zero sums.
    pub fn new(shape: Shape, SumBuffers { mut narrow, wide }: SumBuffers) -> Self {
        narrow.fill_zeros::<i64>(shape.count_sums());
        Self { shape, range: SumRange::default(), narrow, wide, is_wide: false }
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
        (self.shape, self.range, self.is_wide) = (source.shape, source.range, source.is_wide);
        self.get_narrow_mut().copy_from_slice(source.get_narrow());
        self.wide.ensure_length(source.get_wide().len()).copy_from_slice(source.get_wide());
    }

    /// Prepares for changes that lead to a set of `weights`. `estimate_sum` bounds the sums of a
    /// tile that is still empty.
    pub fn start_changes(
        &mut self,
        level: Level,
        weights: WeightRange,
        estimate_sum: impl FnOnce() -> u128,
    ) {
        let is_empty = self.range.max_sum == 0 && !self.is_wide;
        self.range.weights = self.range.weights.join_range(weights);
        self.range.is_loose |= is_empty;
        if is_empty && self.shape.planes.has_weights() {
            let zero_count = self.shape.count_sums();
            self.shape.planes =
                Planes::for_weights(self.range.weights, estimate_sum().min(MAX_NARROW_SUM));
            self.get_narrow_mut().iter_mut().skip(zero_count).for_each(|sum| *sum = 0);
        } else if !self.shape.planes.can_hold_weights(self.range.weights) {
            self.convert_planes(level, Planes::for_weights(self.range.weights, self.range.max_sum));
        }
    }

    /// Makes room for `addend`, and returns it with the bound that [`Self::add_values`] needs.
    /// `find_magnitude` returns the largest magnitude of the values that fall in this tile.
    pub fn reserve_addend(
        &mut self,
        level: Level,
        mut addend: Addend,
        find_magnitude: impl FnOnce() -> f32,
    ) -> Addend {
        let has_room = |sums: &Self, addend: &Addend| {
            let planes = sums.shape.planes;
            sums.range.max_sum + addend.get_max_change(planes) <= planes.get_sum_limit()
        };
        if !has_room(self, &addend) {
            addend = addend.with_magnitude(find_magnitude());
        }
        if !has_room(self, &addend) {
            self.measure_sums(level);
        }
        let has_compact_weights = matches!(
            self.shape.planes,
            Planes::InlineWeights { .. } | Planes::PackedWeights { .. }
        );
        if has_compact_weights && !has_room(self, &addend) {
            let max_sum = self.range.max_sum + addend.max_term;
            self.convert_planes(level, Planes::for_weights(self.range.weights, max_sum));
        }
        if addend.max_term > MAX_NARROW_SUM {
            return addend;
        }
        if !has_room(self, &addend) {
            self.spill_sums();
        }
        let max_change = addend.get_max_change(self.shape.planes);
        let is_removal = addend.integer_weight < 0;
        self.range.is_loose |= is_removal && SHRINK_MARGIN * max_change >= self.range.max_sum;
        self.range.max_sum += max_change;
        addend
    }

    /// Ends the changes to a set of `weights`, and drops the i128 parts if no sum needs them.
    pub fn finish_changes(&mut self, level: Level, weights: WeightRange) {
        self.range.weights = weights;
        let count = self.get_wide().len();
        let (narrow, wide) =
            (self.narrow.ensure_length::<i64>(count), self.wide.ensure_length::<i128>(count));
        let is_narrow = |(&narrow, wide): (&i64, &i128)| {
            (i128::from(narrow) + wide).unsigned_abs() <= MAX_NARROW_SUM
        };
        if self.is_wide && narrow.iter().zip(&*wide).all(is_narrow) {
            for (narrow, wide) in narrow.iter_mut().zip(wide) {
                *narrow = narrow.wrapping_add(*wide as i64);
            }
            self.is_wide = false;
            self.measure_sums(level);
        }
    }

    /// Converts the sums to their smallest layout, for a tile that is kept.
    pub fn shrink_planes(&mut self, level: Level) {
        let (weights, plane_count) = (self.range.weights, self.shape.planes.count_planes());
        let is_smaller = |planes: Planes| planes.count_planes() < plane_count;
        if self.is_wide || !is_smaller(Planes::for_weights(weights, 0)) {
            return;
        }
        if self.range.is_loose {
            self.measure_sums(level);
        }
        let planes = Planes::for_weights(weights, SHRINK_MARGIN * self.range.max_sum);
        if is_smaller(planes) {
            self.convert_planes(level, planes);
        }
    }

    pub fn free_unused_memory(&mut self) {
        self.narrow.truncate_bytes(size_of_val(self.get_narrow()));
        self.wide.truncate_bytes(size_of_val(self.get_wide()));
    }

    fn measure_sums(&mut self, level: Level) {
        let planes = self.shape.planes;
        let quads = self.get_narrow().chunks_exact(planes.count_planes() * QUAD_LENGTH);
        let mut maxima = [0; QUAD_LENGTH];
        dispatch!(level, _ => for quad in quads {
            for plane in &quad.as_chunks::<QUAD_LENGTH>().0[..planes.count_plain_planes()] {
                for (max, sum) in maxima.iter_mut().zip(plane) {
                    *max = sum.unsigned_abs().max(*max);
                }
            }
        });
        let max_word = maxima.into_iter().fold(0, u64::max);
        self.range.max_sum = max_word.div_ceil(1 << planes.get_shift()).into();
        self.range.is_loose = false;
    }

    /// Both layouts have weights, and so one group.
    fn convert_planes(&mut self, level: Level, planes: Planes) {
        let (previous, length) = (self.shape.planes, self.shape.plane_length);
        if planes == previous {
            return;
        }
        let (previous_count, count) = (previous.count_planes(), planes.count_planes());
        let sums = self.narrow.ensure_length::<i64>(previous_count.max(count) * length);
        let (sums, quad_count) = (sums.as_chunks_mut::<QUAD_LENGTH>().0, length / QUAD_LENGTH);
        for position in 0..quad_count {
            // In this order, no quad overwrites one that is still to be read.
            let index = if count > previous_count { quad_count - 1 - position } else { position };
            let quad = &sums[index * previous_count..][..previous_count];
            let elements: [_; QUAD_LENGTH] = std::array::from_fn(|lane| {
                let words = std::array::from_fn(|plane| quad.get(plane).map_or(0, |it| it[lane]));
                planes.encode_words(previous.decode_words(words))
            });
            for (plane, words) in sums[index * count..][..count].iter_mut().enumerate() {
                *words = elements.map(|words| words[plane]);
            }
        }
        self.shape.planes = planes;
        self.measure_sums(level);
    }

    /// Moves the i64 parts into the i128 parts, so that the next addends stay vectorized.
    fn spill_sums(&mut self) {
        let count = self.widen_sums().len();
        let narrow = self.narrow.ensure_length::<i64>(count);
        for (wide, narrow) in self.wide.ensure_length::<i128>(count).iter_mut().zip(narrow) {
            *wide += i128::from(std::mem::take(narrow));
        }
        self.range.max_sum = 0;
    }

    /// Adds the selected `values` to the elements of `group` from index `start` on, which is a
    /// multiple of [`vector::MAX_LANE_COUNT`]. `addend` is from [`Self::reserve_addend`]. The sums have no
    /// weights, unless its terms need i128 parts.
    #[inline(always)]
    pub fn add_values<S: Simd>(
        &mut self,
        simd: S,
        (group, start): (usize, usize),
        values: &[f32],
        selector: impl Selector<S>,
        addend: &Addend,
    ) {
        if addend.max_term > MAX_NARROW_SUM {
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
        let (planes, start) = (self.shape.planes, self.shape.get_sum_index(group, 0, start));
        let (sums, factors) = (&mut self.get_narrow_mut()[start..], addend.compute_factors(planes));
        match planes {
            Planes::Terms => {
                vector::add_terms::<S, 1>(simd, values, selector, factors, cast_quads_mut(sums))
            }
            Planes::SignedTerms => {
                vector::add_terms::<S, 2>(simd, values, selector, factors, cast_quads_mut(sums))
            }
            _ => unreachable!("sums with weights are updated by quads"),
        }
    }

    /// Adds the first of `deltas` with `addend`, and subtracts any second one, at the `quads` of the
    /// batch at index `start`. The sums have one group, and the terms need no i128 parts.
    #[inline(always)]
    pub fn add_quads<S: Simd, const COUNT: usize>(
        &mut self,
        simd: S,
        start: usize,
        deltas: [TrimmedValues<'_>; COUNT],
        quads: &QuadList,
        addend: &Addend,
    ) {
        let (shape, factors) = (self.shape, addend.compute_factors(self.shape.planes));
        let end = shape.plane_length.min(start + deltas[0].values.len());
        let [start, end] = [start, end].map(|index| shape.get_sum_index(0, 0, index));
        let sums = &mut self.get_narrow_mut()[start..end];
        macro_rules! add_quads {
            ($plane_count:literal, $is_inline:literal) => {{
                let sums = cast_quads_mut(sums);
                let add_quads = vector::add_quads::<S, $plane_count, $is_inline, COUNT>;
                // Each arm is compiled with its constant.
                match factors.is_large {
                    false => add_quads(
                        simd,
                        deltas,
                        TermFactors { is_large: false, ..factors },
                        quads,
                        sums,
                    ),
                    true => add_quads(
                        simd,
                        deltas,
                        TermFactors { is_large: true, ..factors },
                        quads,
                        sums,
                    ),
                }
            }};
        }
        dispatch_planes!(shape.planes, add_quads);
    }

    #[inline(never)]
    pub fn add_wide_values(&mut self, group: usize, start: usize, values: &[f32], addend: &Addend) {
        let (shape, wide) = (self.shape, self.widen_sums());
        for (index, &value) in (start..).zip(values) {
            let term = round_wide_term(f64::from(value) * addend.factor);
            let side = usize::from(shape.planes != Planes::Terms && value < 0.0);
            wide[shape.get_sum_index(group, side, index)] += term;
            if shape.planes.has_weights() && term != 0 {
                wide[shape.get_sum_index(group, 2 + side, index)] +=
                    i128::from(addend.integer_weight);
            }
        }
    }
}

#[inline(always)]
fn cast_quads_mut<const N: usize>(sums: &mut [i64]) -> &mut [QuadSums<N>] {
    sums.as_chunks_mut().0.as_chunks_mut().0
}
