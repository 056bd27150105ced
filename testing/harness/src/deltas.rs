//! Seeded synthetic tensors. The checker regenerates them, possibly on another machine, so only
//! correctly rounded IEEE operations are used.

use anyhow::{Result, ensure};
use bytes::Bytes;
use half::{bf16, f16};
use mergemesh_types::{Hash, Weight};
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use safetensors::tensor::TensorView;
use serde::{Deserialize, Serialize};

use crate::config::{Dtype, Workload};

/// Enough elements that no two seeds give the same tensor.
const MIN_ELEMENT_COUNT: usize = 16;

/// Identifies a delta of a workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeltaKey {
    /// Has every tensor of the base, unless the workload has a `min_delta_size`.
    Full(u32),
    /// Has only the smallest tensor of the base.
    Small(u32),
    /// A slot, and the index among its deltas. Has every tensor, and the slot's weight and team.
    Slot(u32, u32),
}

impl DeltaKey {
    /// Three quarters of the deltas have the default weight.
    pub fn get_weight(self) -> Weight {
        let (Self::Full(index) | Self::Small(index) | Self::Slot(index, _)) = self;
        let weight = [1.0, 1.0, 1.0, 0.3, 1.0, 1.0, 1.0, 2.5][index as usize % 8];
        Weight::try_from(weight).expect("the weights are in range")
    }
}

/// Returns an independent random stream for each (`seed`, `purpose`, `index`).
pub(crate) fn create_rng(seed: u64, purpose: &str, index: u32) -> Xoshiro256PlusPlus {
    let parts = [&seed.to_le_bytes()[..], &index.to_le_bytes(), purpose.as_bytes()];
    Xoshiro256PlusPlus::from_seed(Hash::hash_parts(&parts).0)
}

pub struct DeltaGenerator {
    seed: u64,
    dtype: Dtype,
    /// The bits of an F32 element that may be set.
    f32_mask: u32,
    /// The least share of the base's elements that a delta has, if deltas are partial.
    min_fraction: Option<f64>,
    /// Names and shapes, the smallest tensor first.
    tensors: Vec<(String, Vec<usize>)>,
}

impl DeltaGenerator {
    pub fn new(workload: &Workload) -> Result<Self> {
        workload.validate()?;
        let &Workload { seed, dtype, delta_size, tensor_count, .. } = workload;
        let element_size = if dtype == Dtype::F32 { 4 } else { 2 };
        let min_size = tensor_count * MIN_ELEMENT_COUNT * element_size;
        ensure!(
            delta_size >= min_size as u64,
            "--delta-size must be at least {min_size} for {tensor_count} tensors, got {delta_size}"
        );
        // As in a transformer: many small vectors, matrices of several sizes, one large embedding.
        let mut rng = create_rng(seed, "layout", 0);
        let shares: Vec<usize> = (0..tensor_count)
            .map(|index| match index {
                _ if index + 1 == tensor_count => 200 * tensor_count,
                0 => 0,
                _ if index % 2 == 0 => rng.random_range(1..8),
                _ => rng.random_range(200..400) << rng.random_range(0..5),
            })
            .collect();
        let share_total: usize = shares.iter().sum();
        let spare_count = (delta_size as usize - min_size) / element_size;
        let tensors = shares.iter().enumerate().map(|(index, share)| {
            let element_count = MIN_ELEMENT_COUNT + spare_count * share / share_total;
            let column_count = element_count.isqrt();
            if index % 2 == 0 {
                (format!("layers.{}.bias", index / 2), vec![element_count])
            } else {
                let shape = vec![element_count / column_count, column_count];
                (format!("layers.{}.weight", index / 2), shape)
            }
        });
        let f32_mask = if workload.is_compressible { 0xffff_0000 } else { u32::MAX };
        let min_fraction = workload.min_delta_size.map(|size| size as f64 / delta_size as f64);
        Ok(Self { seed, dtype, f32_mask, min_fraction, tensors: tensors.collect() })
    }

    pub fn generate_base(&self) -> Bytes {
        self.generate_file(create_rng(self.seed, "base", 0), &self.tensors, 0.02)
    }

    pub fn generate_delta(&self, key: DeltaKey) -> Bytes {
        let (mut rng, tensors) = match key {
            DeltaKey::Full(index) => (create_rng(self.seed, "full", index), &self.tensors[..]),
            DeltaKey::Small(index) => (create_rng(self.seed, "small", index), &self.tensors[..1]),
            DeltaKey::Slot(slot, index) => {
                (create_rng(self.seed, &format!("slot {slot}"), index), &self.tensors[..])
            }
        };
        let mut tensors = tensors.to_vec();
        if let Some(min_fraction) = self.min_fraction {
            let count_elements = |shape: &[usize]| shape.iter().product::<usize>() as f64;
            let total_count: f64 = tensors.iter().map(|(_, shape)| count_elements(shape)).sum();
            let mut missing_count = total_count * rng.random_range(min_fraction..=1.0);
            tensors.shuffle(&mut rng);
            tensors.retain(|(_, shape)| {
                let is_needed = missing_count > 0.0;
                missing_count -= count_elements(shape);
                is_needed
            });
        }
        self.generate_file(rng, &tensors, 0.001)
    }

    fn generate_file(
        &self,
        mut rng: Xoshiro256PlusPlus,
        tensors: &[(String, Vec<usize>)],
        scale: f32,
    ) -> Bytes {
        let views = tensors.iter().map(|(_, shape)| {
            let count = shape.iter().product();
            let scale = scale * rng.random_range(0.25..2.0);
            let mut draw = || convert_to_heavy_tailed(rng.next_u32()) * scale;
            match self.dtype {
                Dtype::F32 => {
                    let generate_element = || (draw().to_bits() & self.f32_mask).to_le_bytes();
                    (safetensors::Dtype::F32, generate_elements(count, generate_element))
                }
                Dtype::F16 => (
                    safetensors::Dtype::F16,
                    generate_elements(count, || f16::from_f32(draw()).to_le_bytes()),
                ),
                Dtype::Bf16 => (
                    safetensors::Dtype::BF16,
                    generate_elements(count, || bf16::from_f32(draw()).to_le_bytes()),
                ),
            }
        });
        let data: Vec<_> = views.collect();
        let views = tensors.iter().zip(&data).map(|((name, shape), (dtype, bytes))| {
            (name, TensorView::new(*dtype, shape.clone(), bytes).expect("the size fits the shape"))
        });
        safetensors::serialize(views, None).expect("the tensors are valid").into()
    }
}

fn generate_elements<const N: usize>(count: usize, draw: impl FnMut() -> [u8; N]) -> Vec<u8> {
    std::iter::repeat_with(draw).take(count).collect::<Vec<_>>().into_flattened()
}

/// Maps uniform bits to a symmetric value in [-64, 64] whose tail falls as 1 / x^2.
fn convert_to_heavy_tailed(bits: u32) -> f32 {
    let uniform = bits as i32 as f32 / 2_147_483_648.0;
    uniform * 64.0 / (((bits & 0xfff) + 1) as f32).sqrt()
}

#[cfg(test)]
mod tests {
    use safetensors::SafeTensors;

    use super::*;

    #[test]
    fn partial_deltas_have_sizes_between_the_limits() {
        let workload = Workload {
            delta_size: 1_000_000,
            min_delta_size: Some(200_000),
            ..Workload::default()
        };
        let generator = DeltaGenerator::new(&Workload { seed: 1, ..workload }).unwrap();
        let sizes = (0..40).map(|index| generator.generate_delta(DeltaKey::Full(index)).len());
        let (min_size, max_size) = (sizes.clone().min().unwrap(), sizes.max().unwrap());
        assert!((200_000..350_000).contains(&min_size), "{min_size}");
        assert!((850_000..1_020_000).contains(&max_size), "{max_size}");
    }

    #[test]
    fn generates_uneven_heavy_tailed_deltas_that_depend_only_on_seed_and_key() {
        let generate = |seed, key| {
            let workload = Workload { seed, delta_size: 1_000_000, ..Workload::default() };
            DeltaGenerator::new(&workload).unwrap().generate_delta(key)
        };
        let file = generate(1, DeltaKey::Full(0));
        assert_eq!(file, generate(1, DeltaKey::Full(0)));
        assert_ne!(file, generate(1, DeltaKey::Full(1)));
        assert_ne!(file, generate(2, DeltaKey::Full(0)));
        assert!(generate(1, DeltaKey::Small(0)).len() < 200);

        let mut tensors = SafeTensors::deserialize(&file).unwrap().tensors();
        tensors.sort_by_key(|(_, view)| view.data().len());
        let sizes: Vec<usize> = tensors.iter().map(|(_, view)| view.data().len()).collect();
        assert_eq!(sizes.len(), 200);
        assert!((980_000..=1_000_000).contains(&sizes.iter().sum::<usize>()));
        assert!(sizes[199] > 1000 * sizes[0]);

        let elements = tensors[199].1.data().as_chunks().0.iter();
        let mut magnitudes: Vec<f32> = elements.map(|b| f32::from_le_bytes(*b).abs()).collect();
        magnitudes.sort_by(f32::total_cmp);
        assert!(magnitudes[magnitudes.len() - 1] > 30.0 * magnitudes[magnitudes.len() / 2]);
    }
}
