//! DoRA, which scales each output's weights in `W + scale * B A` to a trained norm.

use std::io;

use mergemesh_codec::Factors;

use super::Product;
use crate::tensors::{FloatTensor, Part, iter_blocks};

/// A norm that was computed in BF16 differs from the exact one by less than this fraction.
const NORM_TOLERANCE: f64 = 1.0 / 128.0;

/// The trained norm divided by the actual one, for each output in one part of a tensor.
pub(crate) struct DoraFactors {
    multipliers: Vec<f64>,
    first_output: u64,
    column_count: u64,
    is_transposed: bool,
    /// False if the part has its initial values, whose delta is only the norms' rounding error.
    pub is_trained: bool,
}

impl DoraFactors {
    /// `part` of `weights` must hold every weight of its outputs. Each norm is a sum in f64, in the
    /// order of the elements, so it is the same on every machine.
    pub fn compute(
        part: &Part<Product>,
        factors: &Factors,
        magnitudes: &[f32],
        weights: &FloatTensor,
    ) -> io::Result<Self> {
        let update = &part.source.update;
        let (column_count, is_transposed) =
            (update.get_matrix_shape()[1], update.layout.is_transposed);
        let (first_output, output_count) = match is_transposed {
            true => (0, column_count),
            false => {
                (part.offset / column_count, (part.range.end - part.range.start) / column_count)
            }
        };
        let mut result = Self {
            multipliers: Vec::new(),
            first_output,
            column_count,
            is_transposed,
            is_trained: false,
        };
        let (mut sums, mut products) = (vec![0.0; output_count as usize], Vec::new());
        for block in iter_blocks(part.range.clone()) {
            let offset = part.offset + block.start - part.range.start;
            products.resize(4 * (block.end - block.start) as usize, 0);
            factors.expand_elements(offset, &mut products);
            let products = products.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes));
            for ((index, weight), product) in
                (offset..).zip(weights.read_values(block)?).zip(products)
            {
                let value = f64::from(weight) + f64::from(product);
                sums[result.locate_output(index)] += value * value;
                result.is_trained |= product != 0.0;
            }
        }
        let magnitudes = magnitudes[first_output as usize..].iter();
        result.multipliers =
            magnitudes.zip(sums).map(|(&m, sum)| f64::from(m) / sum.sqrt()).collect();
        result.is_trained |= !result.multipliers.iter().all(|m| (m - 1.0).abs() < NORM_TOLERANCE);
        Ok(result)
    }

    fn locate_output(&self, index: u64) -> usize {
        match self.is_transposed {
            true => (index % self.column_count) as usize,
            false => (index / self.column_count - self.first_output) as usize,
        }
    }

    /// Returns the multiplier of the element at `index` in the product.
    pub fn get_multiplier(&self, index: u64) -> f64 {
        self.multipliers[self.locate_output(index)]
    }
}
