//! Estimates the entropy of tensors given reference tensors, from a sample of their elements.
//!
//! The symbol is an element's difference from its reference in units in the last place, and its
//! context is the reference's exponent. Only the leading bits of a large difference are modeled, and
//! the others count as uniform.

use mergemesh_tensor::Dtype;

const MODELED_BIT_COUNT: u32 = 5;
const SYMBOL_COUNT: usize = 1024;

pub struct EntropyEstimator {
    /// The weight of each symbol, for each exponent.
    histograms: Vec<[f64; SYMBOL_COUNT]>,
    uniform_bit_count: f64,
}

impl Default for EntropyEstimator {
    fn default() -> Self {
        Self { histograms: vec![[0.0; SYMBOL_COUNT]; 256], uniform_bit_count: 0.0 }
    }
}

impl EntropyEstimator {
    /// Adds a sample of `values`, which represents `element_count` elements of BF16 or F32.
    pub fn add_sample(
        &mut self,
        references: &[f32],
        values: &[f32],
        dtype: Dtype,
        element_count: usize,
    ) {
        let weight = element_count as f64 / values.len() as f64;
        let get_ordinal = |value: f32| {
            let bits = value.to_bits() as i32;
            i64::from(bits ^ ((bits >> 31) & i32::MAX)) >> if dtype == Dtype::F32 { 0 } else { 16 }
        };
        for (&reference, &value) in references.iter().zip(values) {
            let difference = get_ordinal(value) - get_ordinal(reference);
            let magnitude = difference.unsigned_abs();
            let shift = (u64::BITS - magnitude.leading_zeros()).saturating_sub(MODELED_BIT_COUNT);
            let class = (u64::from(shift) << (MODELED_BIT_COUNT - 1)) + (magnitude >> shift);
            let exponent = usize::from((reference.to_bits() >> 23) as u8);
            self.histograms[exponent][2 * class as usize + usize::from(difference < 0)] += weight;
            self.uniform_bit_count += weight * f64::from(shift);
        }
    }

    /// Returns the entropy in bytes.
    pub fn compute_size(&self) -> u64 {
        let bit_counts = self.histograms.iter().flat_map(|histogram| {
            let total: f64 = histogram.iter().sum();
            let weights = histogram.iter().filter(|&&weight| weight > 0.0);
            weights.map(move |weight| weight * (total / weight).log2())
        });
        ((bit_counts.sum::<f64>() + self.uniform_bit_count) / 8.0).ceil() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uniform_differences_have_the_logarithm_of_their_count_as_entropy() {
        for (dtype, shift, bit_count) in
            [(Dtype::BF16, 16, 0), (Dtype::BF16, 16, 3), (Dtype::BF16, 16, 9), (Dtype::F32, 0, 14)]
        {
            let mut estimator = EntropyEstimator::default();
            for reference in [0.03125_f32, -2.0] {
                let add_difference = |index: u32| {
                    f32::from_bits(reference.to_bits() + ((index % (1 << bit_count)) << shift))
                };
                let values: Vec<_> = (0..1 << 14).map(add_difference).collect();
                estimator.add_sample(&vec![reference; values.len()], &values, dtype, 1 << 22);
            }
            assert_eq!(estimator.compute_size(), bit_count << 20, "{dtype:?}");
        }
    }
}
