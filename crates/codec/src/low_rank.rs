//! A tensor that is the scaled product of two thin matrices, as a LoRA layer's update is.
//!
//! Each element is a sum in f64, in rank order, of products that are exact. So neither the SIMD
//! width nor a fused multiply-add can change a bit.

use std::ops::Range;

use fearless_simd::{Level, dispatch, prelude::*};
use mergemesh_tensor::{Dtype, Tensor};

/// Bounds the work for each element. At this rank, expanding is slower than receiving a dense delta.
pub(crate) const MAX_RANK: usize = 512;
/// Bounds the memory of one tensor's factors to 64 MiB: rank 64 for 256,000 embeddings.
pub(crate) const MAX_FACTOR_COUNT: u64 = 1 << 24;
/// The columns of the right factor that are stored together: the most f32 lanes of any SIMD level.
const PANEL_WIDTH: usize = 16;
/// The rows that are computed together. Their 12 sums and 3 operands fit the 16 registers of AVX2.
const MAX_BLOCK_HEIGHT: usize = 6;

/// `scale * left * right`, of row-major matrices.
#[derive(Clone, Debug, PartialEq)]
pub struct Factors {
    left: Vec<f32>,
    right: RightFactor,
}

/// The right factor and the scale. Every row of the product needs all of it, but only one row of
/// the left factor.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct RightFactor {
    /// The elements by panel, then by row, so that the inner loop reads them in order.
    panels: Vec<[f32; PANEL_WIDTH]>,
    column_count: usize,
    rank: usize,
    scale: f64,
}

/// Returns the element count of both factors, unless `tensor` may not be stored at `rank`.
pub(crate) fn count_factor_elements(tensor: &Tensor, rank: usize) -> Option<u64> {
    let (count, &[row_count, _, ..]) = (tensor.count_elements(), &tensor.shape[..]) else {
        return None;
    };
    let factor_count = (row_count + count.checked_div(row_count)?).checked_mul(rank as u64)?;
    let is_compact = factor_count < count && factor_count <= MAX_FACTOR_COUNT;
    (tensor.dtype == Dtype::F32 && (1..=MAX_RANK).contains(&rank) && is_compact)
        .then_some(factor_count)
}

impl Factors {
    /// `left` has `rank` columns and `right` has `rank` rows, which is at least 1.
    pub fn new(left: Vec<f32>, right: &[f32], rank: usize, scale: f64) -> Self {
        Self { left, right: RightFactor::new(right, rank, scale) }
    }

    pub(crate) fn get_scale(&self) -> f64 {
        self.right.scale
    }

    /// Returns the elements of the left factor, followed by those of the right one.
    pub(crate) fn list_elements(&self) -> Vec<f32> {
        let RightFactor { ref panels, column_count, rank, .. } = self.right;
        let mut elements = self.left.clone();
        for row_index in 0..rank {
            let row = panels.chunks(rank).flat_map(|panel| panel[row_index]);
            elements.extend(row.take(column_count));
        }
        elements
    }

    /// Returns the elements in `range` before their rounding to f32.
    pub fn multiply_range(&self, range: Range<u64>) -> Vec<f64> {
        let RightFactor { ref panels, column_count, rank, scale } = self.right;
        let compute_element = |index: u64| {
            let (row, column) = (index as usize / column_count, index as usize % column_count);
            let panel = &panels[column / PANEL_WIDTH * rank..][..rank];
            let add_product = |sum: f64, (&left, right): (&f32, &[f32; PANEL_WIDTH])| {
                sum + f64::from(left) * f64::from(right[column % PANEL_WIDTH])
            };
            self.left[row * rank..].iter().zip(panel).fold(0.0, add_product) * scale
        };
        range.map(compute_element).collect()
    }

    /// Fills `output` with little-endian F32 elements from index `start` on.
    pub fn expand_elements(&self, start: u64, output: &mut [u8]) {
        self.right.expand_range(Level::new(), &self.left, start, output);
    }
}

impl RightFactor {
    /// `values` has `rank` rows, which is at least 1.
    pub fn new(values: &[f32], rank: usize, scale: f64) -> Self {
        let column_count = values.len() / rank;
        let mut factor = Self::create_zeroed(column_count, rank, scale);
        factor.set_values(0, &values[..column_count * rank]);
        factor
    }

    pub fn create_zeroed(column_count: usize, rank: usize, scale: f64) -> Self {
        let panels = vec![[0.0; PANEL_WIDTH]; column_count.div_ceil(PANEL_WIDTH) * rank];
        Self { panels, column_count, rank, scale }
    }

    /// Sets the elements from the row-major index `start` on.
    pub fn set_values(&mut self, start: usize, mut values: &[f32]) {
        let width = self.column_count.max(1);
        let (mut row, mut column) = (start / width, start % width);
        while !values.is_empty() {
            let target =
                &mut self.panels[column / PANEL_WIDTH * self.rank + row][column % PANEL_WIDTH..];
            let count = target.len().min(width - column).min(values.len());
            target[..count].copy_from_slice(&values[..count]);
            (values, column) = (&values[count..], column + count);
            if column == width {
                (row, column) = (row + 1, 0);
            }
        }
    }

    pub fn compute_memory_size(column_count: usize, rank: usize) -> usize {
        column_count.next_multiple_of(PANEL_WIDTH) * rank * size_of::<f32>()
    }

    /// Fills `output` with the product of the rows `left` and this factor, from index `start` on.
    ///
    /// The range's first and last rows are partial, so its columns form up to three rectangles. Each is
    /// computed in blocks of rows, since a row alone is bound by the latency of its one sum.
    pub fn expand_range(&self, level: Level, left: &[f32], start: u64, output: &mut [u8]) {
        let (output, width) = (output.as_chunks_mut::<4>().0, self.column_count);
        if output.is_empty() {
            return;
        }
        let (start, end) = (start as usize, start as usize + output.len());
        let mut widened = vec![0.0; MAX_BLOCK_HEIGHT * self.rank];
        let mut bounds = [0, start % width, end % width, width];
        bounds.sort_unstable();
        for columns in bounds.windows(2).map(|pair| pair[0]..pair[1]).filter(|c| !c.is_empty()) {
            let [mut row, end_row] = [start, end]
                .map(|index| index / width + usize::from(columns.start < index % width));
            while row < end_row {
                let height = (end_row - row).div_ceil((end_row - row).div_ceil(MAX_BLOCK_HEIGHT));
                let left = &left[row * self.rank..][..height * self.rank];
                let (block, columns) =
                    (&mut output[row * width + columns.start - start..], columns.clone());
                dispatch!(level, simd => match height {
                    1 => self.expand_rows::<_, 1>(simd, left, &mut widened, columns, block),
                    2 => self.expand_rows::<_, 2>(simd, left, &mut widened, columns, block),
                    3 => self.expand_rows::<_, 3>(simd, left, &mut widened, columns, block),
                    4 => self.expand_rows::<_, 4>(simd, left, &mut widened, columns, block),
                    5 => self.expand_rows::<_, 5>(simd, left, &mut widened, columns, block),
                    _ => self.expand_rows::<_, MAX_BLOCK_HEIGHT>(simd, left, &mut widened, columns, block),
                });
                row += height;
            }
        }
    }

    /// Computes `columns` of the `N` rows whose part of the left factor is `left`. `output` starts at
    /// the first of those elements.
    #[inline(always)]
    fn expand_rows<S: Simd, const N: usize>(
        &self,
        simd: S,
        left: &[f32],
        widened: &mut [f64],
        columns: Range<usize>,
        output: &mut [[u8; 4]],
    ) {
        let (rank, width) = (self.rank, S::f32s::LEN);
        let widened = &mut widened.as_chunks_mut::<N>().0[..rank];
        for row in 0..N {
            let left = &left[row * rank..][..rank];
            for index in 0..rank {
                widened[index][row] = f64::from(left[index]);
            }
        }
        for vector_index in columns.start / width..columns.end.div_ceil(width) {
            let start = vector_index * width;
            let panel = &self.panels[start / PANEL_WIDTH * rank..][..rank];
            let offset = start % PANEL_WIDTH / width * width;
            let mut sums = [[S::f64s::splat(simd, 0.0); 2]; N];
            for index in 0..rank {
                let (low, high) =
                    S::f32s::from_slice(simd, &panel[index][offset..][..width]).widen();
                for row in 0..N {
                    let left = widened[index][row];
                    sums[row] = [low.mul_add(left, sums[row][0]), high.mul_add(left, sums[row][1])];
                }
            }
            let used = start.max(columns.start)..columns.end.min(start + width);
            let output = &mut output[used.start - columns.start..];
            let mut rows = [S::f32s::splat(simd, 0.0); N];
            for row in 0..N {
                rows[row] = (sums[row][0] * self.scale).narrow(sums[row][1] * self.scale);
            }
            // With a loop of its own, the usual case stores from registers.
            if used.len() == width {
                for row in 0..N {
                    let elements = &mut output[row * self.column_count..][..width];
                    rows[row].bitcast::<S::u8s>().store_slice(bytemuck::cast_slice_mut(elements));
                }
                continue;
            }
            for row in 0..N {
                let mut elements = [[0; 4]; PANEL_WIDTH];
                rows[row]
                    .bitcast::<S::u8s>()
                    .store_slice(bytemuck::cast_slice_mut(&mut elements[..width]));
                output[row * self.column_count..][..used.len()]
                    .copy_from_slice(&elements[used.start - start..][..used.len()]);
            }
        }
    }
}
