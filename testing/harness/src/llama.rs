//! A seeded Llama-shaped BF16 base, with fine-tuned checkpoints and LoRA adapters.
//!
//! Each tensor has its own random stream, so tensors are generated in parallel and no delta is
//! held whole. Deltas follow `docs/reference/checkpoints.md`, without the product's conversion.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result, ensure};
use half::bf16;
use mergemesh_tensor::{Dtype, Layout, Tensor, TensorSpec};
use mergemesh_types::Hash;
use rand_distr::{Distribution, StandardNormal};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    config::Workload,
    deltas::{DeltaKey, create_rng},
    training::{
        RunKind, TrainingRun,
        inputs::{TrainingInput, append_elements},
        walk::WalkGenerator,
    },
};

// Standard deviations that give the compressibility of real fine-tunes.
const WEIGHT_SCALE: f32 = 0.03;
const UPDATE_SCALE: f32 = 2e-4;
pub(crate) const LORA_A_SCALE: f32 = 0.02;
pub(crate) const LORA_B_SCALE: f32 = 0.003;

/// A common choice of PEFT users, as is an alpha of twice the rank.
const LORA_RANK: usize = 16;
const LORA_ALPHA_PER_RANK: usize = 2;

/// With fewer columns, a checkpoint might leave a whole matrix unchanged.
const MIN_HIDDEN_SIZE: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelShape {
    hidden_size: u64,
    pub(crate) layer_count: u64,
}

impl FromStr for ModelShape {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (hidden_size, layer_count) = text.split_once('x').context("expected HIDDENxLAYERS")?;
        let shape = Self { hidden_size: hidden_size.parse()?, layer_count: layer_count.parse()? };
        ensure!(
            shape.hidden_size >= MIN_HIDDEN_SIZE && shape.layer_count > 0,
            "expected a hidden size of at least {MIN_HIDDEN_SIZE} and at least 1 layer"
        );
        Ok(shape)
    }
}

impl ModelShape {
    fn list_specs(self) -> Vec<TensorSpec> {
        let size = self.hidden_size;
        let mut shapes = vec![
            ("embed_tokens".to_owned(), vec![16 * size, size]),
            ("norm".to_owned(), vec![size]),
        ];
        for index in 0..self.layer_count {
            let attention = ["q", "k", "v", "o"];
            let layer = (attention.map(|name| (format!("self_attn.{name}_proj"), vec![size; 2])))
                .into_iter()
                .chain(["gate", "up"].map(|n| (format!("mlp.{n}_proj"), vec![3 * size, size])))
                .chain([("mlp.down_proj".to_owned(), vec![size, 3 * size])])
                .chain([("input_layernorm".to_owned(), vec![size])]);
            shapes.extend(layer.map(|(name, shape)| (format!("layers.{index}.{name}"), shape)));
        }
        let create_spec = |(name, shape)| TensorSpec {
            name: format!("model.{name}.weight"),
            dtype: Dtype::BF16,
            shape,
        };
        shapes.into_iter().map(create_spec).collect()
    }

    /// Returns the size of the base's tensor data in bytes.
    pub fn compute_size(self) -> u64 {
        self.list_specs().iter().map(|spec| 2 * spec.shape.iter().product::<u64>()).sum()
    }
}

/// What the harness expects of a checkpoint or an adapter.
#[derive(Clone, Copy)]
pub struct InputDescription {
    pub payload_hash: Hash,
    /// The size at which the floor counts it: an adapter's factors, or a checkpoint's difference
    /// from the base in byte planes under zstd level 1. For a training run, it is the entropy.
    pub floor_size: u64,
}

/// One tensor of the base, in a checkpoint or an adapter.
pub(crate) struct TensorUpdate {
    /// The checkpoint's tensor, or the adapter's factor A followed by B.
    pub file_bytes: Vec<u8>,
    /// F32 elements.
    pub delta_bytes: Vec<u8>,
}

pub struct LlamaModel {
    workload: Workload,
    walks: WalkGenerator,
    pub shape: ModelShape,
    pub layout: Layout,
    /// In canonical form.
    pub base: Vec<u8>,
}

pub(crate) fn convert_to_spec(tensor: &Tensor, dtype: Dtype) -> TensorSpec {
    TensorSpec { name: tensor.name.clone(), dtype, shape: tensor.shape.clone() }
}

pub(crate) fn is_adapted(tensor: &Tensor) -> bool {
    tensor.name.ends_with("_proj.weight")
}

fn decode_elements(bytes: &[u8]) -> impl Iterator<Item = bf16> {
    bytes.as_chunks().0.iter().map(|element| bf16::from_le_bytes(*element))
}

fn draw_normals(seed: u64, purpose: &str, scale: f32) -> impl Iterator<Item = f32> + use<> {
    StandardNormal.sample_iter(create_rng(seed, purpose, 0)).map(move |value: f32| value * scale)
}

impl LlamaModel {
    /// Returns `None` unless `workload` has a model shape.
    pub fn generate(workload: &Workload) -> Result<Option<Self>> {
        let Some(shape) = workload.model_shape else { return Ok(None) };
        let layout = Layout::new(shape.list_specs())?;
        let mut base = vec![0; layout.get_size() as usize];
        layout.copy_header(0, &mut base);
        let mut remainder = &mut base[layout.get_header().len()..];
        let targets = layout.get_tensors().iter().map(|tensor| {
            let size = (tensor.range.end - tensor.range.start) as usize;
            (tensor, remainder.split_off_mut(..size).expect("the layout covers the file"))
        });
        targets.par_bridge().for_each(|(tensor, target)| {
            let mean = f32::from(tensor.shape.len() == 1);
            let values = draw_normals(workload.seed, &tensor.name, WEIGHT_SCALE);
            for (element, value) in target.as_chunks_mut().0.iter_mut().zip(values) {
                *element = bf16::from_f32(mean + value).to_le_bytes();
            }
        });
        let walks = WalkGenerator::new(workload.seed);
        Ok(Some(Self { workload: workload.clone(), walks, shape, layout, base }))
    }

    fn find_training_input(&self, key: DeltaKey) -> Option<TrainingInput<'_>> {
        let DeltaKey::Slot(slot, index) = key else { return None };
        let run =
            self.workload.training.is_enabled.then(|| TrainingRun::new(&self.workload, slot))?;
        Some(TrainingInput { model: self, walks: &self.walks, run, slot, index })
    }

    fn get_rank(&self, key: DeltaKey) -> usize {
        match self.find_training_input(key).map(|input| input.run.kind) {
            Some(RunKind::Adapter { rank }) => rank,
            _ => LORA_RANK,
        }
    }

    fn get_file_dtype(&self, key: DeltaKey) -> Dtype {
        let default = if self.workload.is_checkpoint(key) { Dtype::BF16 } else { Dtype::F32 };
        self.find_training_input(key).map_or(default, |input| input.get_dtype())
    }

    /// Returns the file of a delta that has only the last normalization's vector.
    pub fn generate_small_delta(&self, key: DeltaKey) -> Result<Vec<u8>> {
        let (name, length) = ("model.norm.weight", self.shape.hidden_size);
        let spec = TensorSpec { name: name.into(), dtype: Dtype::F32, shape: vec![length] };
        let mut file = Layout::new(vec![spec])?.get_header().to_vec();
        let values = self.draw_update(key, name, UPDATE_SCALE).take(length as usize);
        file.extend(values.flat_map(f32::to_le_bytes));
        Ok(file)
    }

    pub fn get_base_bytes(&self, tensor: &Tensor) -> &[u8] {
        &self.base[tensor.range.start as usize..tensor.range.end as usize]
    }

    fn draw_update(&self, key: DeltaKey, name: &str, scale: f32) -> impl Iterator<Item = f32> {
        draw_normals(self.workload.seed, &format!("{key:?} {name}"), scale)
    }

    fn generate_checkpoint_tensor(&self, key: DeltaKey, tensor: &Tensor) -> TensorUpdate {
        if let Some(input) = self.find_training_input(key) {
            return input.generate_checkpoint_tensor(tensor);
        }
        let base = self.get_base_bytes(tensor);
        let (mut file_bytes, mut delta_bytes) = (vec![0; base.len()], vec![0; 2 * base.len()]);
        let targets = file_bytes.as_chunks_mut().0.iter_mut().zip(delta_bytes.as_chunks_mut().0);
        let sources = decode_elements(base).zip(self.draw_update(key, &tensor.name, UPDATE_SCALE));
        for ((element, delta), (base, update)) in targets.zip(sources) {
            let value = bf16::from_f32(base.to_f32() + update);
            (*element, *delta) =
                (value.to_le_bytes(), (value.to_f32() - base.to_f32()).to_le_bytes());
        }
        TensorUpdate { file_bytes, delta_bytes }
    }

    fn generate_adapter_tensor(&self, key: DeltaKey, tensor: &Tensor) -> TensorUpdate {
        let rank = self.get_rank(key);
        let draw_factor = |(factor, axis, scale): (_, usize, _)| {
            let name = format!("{} {factor}", tensor.name);
            self.draw_update(key, &name, scale).take(rank * tensor.shape[axis] as usize).collect()
        };
        let factors = match self.find_training_input(key) {
            Some(input) => input.generate_factors(tensor, rank),
            None => [("A", 1, LORA_A_SCALE), ("B", 0, LORA_B_SCALE)].map(draw_factor),
        };
        let mut file_bytes = Vec::new();
        append_elements(&mut file_bytes, &factors.concat(), self.get_file_dtype(key));
        TensorUpdate { file_bytes, delta_bytes: multiply_factors(&factors, rank) }
    }

    fn generate_tensor(&self, key: DeltaKey, tensor: &Tensor) -> Option<TensorUpdate> {
        match self.workload.is_checkpoint(key) {
            true => Some(self.generate_checkpoint_tensor(key, tensor)),
            false => is_adapted(tensor).then(|| self.generate_adapter_tensor(key, tensor)),
        }
    }

    /// Returns the F32 elements of `tensor` in a delta, or `None` if an adapter omits it.
    pub fn generate_delta_bytes(&self, key: DeltaKey, tensor: &Tensor) -> Option<Vec<u8>> {
        self.generate_tensor(key, tensor).map(|update| update.delta_bytes)
    }

    fn build_delta_layout(&self, key: DeltaKey) -> Result<Layout> {
        let is_changed = |tensor: &&Tensor| match self.workload.is_checkpoint(key) {
            true if self.find_training_input(key).is_some_and(|input| input.is_frozen(tensor)) => {
                false
            }
            // An update rounds away in a vector, whose elements are near 1.
            true if tensor.shape.len() == 1 => {
                self.generate_checkpoint_tensor(key, tensor).file_bytes
                    != self.get_base_bytes(tensor)
            }
            is_checkpoint => is_checkpoint || is_adapted(tensor),
        };
        let tensors = self.layout.get_tensors().iter().filter(is_changed);
        Ok(Layout::new(tensors.map(|tensor| convert_to_spec(tensor, Dtype::F32)).collect())?)
    }

    /// Factors sort as their tensors do, so they are written in the base's order.
    fn build_adapter_layout(&self, key: DeltaKey) -> Result<Layout> {
        let (rank, dtype) = (self.get_rank(key) as u64, self.get_file_dtype(key));
        let specs = self.layout.get_tensors().iter().filter(|t| is_adapted(t)).flat_map(|tensor| {
            let module = tensor.name.trim_end_matches(".weight");
            [("A", vec![rank, tensor.shape[1]]), ("B", vec![tensor.shape[0], rank])].map(
                |(factor, shape)| {
                    let name = format!("base_model.model.{module}.lora_{factor}.weight");
                    TensorSpec { name, dtype, shape }
                },
            )
        });
        Ok(Layout::new(specs.collect())?)
    }

    /// Creates the files of `key` in `directory`, and returns the weights' file after its header.
    fn create_files(&self, key: DeltaKey, directory: &Path) -> Result<File> {
        let (name, layout) = if self.workload.is_checkpoint(key) {
            let dtype = self.get_file_dtype(key);
            let specs =
                self.layout.get_tensors().iter().map(|tensor| convert_to_spec(tensor, dtype));
            ("model.safetensors", Layout::new(specs.collect())?)
        } else {
            let rank = self.get_rank(key);
            let modules = ["q", "k", "v", "o", "gate", "up", "down"].map(|m| format!("{m}_proj"));
            let config = json!({
                "peft_type": "LORA", "r": rank, "lora_alpha": LORA_ALPHA_PER_RANK * rank,
                "target_modules": modules,
            });
            fs::write(directory.join("adapter_config.json"), config.to_string())?;
            ("adapter_model.safetensors", self.build_adapter_layout(key)?)
        };
        let mut file = File::create(directory.join(name))?;
        file.write_all(layout.get_header())?;
        Ok(file)
    }

    /// Generates the checkpoint or adapter `key`, and writes it into `directory` if one is given.
    pub fn generate_input(
        &self,
        key: DeltaKey,
        directory: Option<&Path>,
    ) -> Result<InputDescription> {
        let mut file = directory.map(|directory| self.create_files(key, directory)).transpose()?;
        let delta_layout = self.build_delta_layout(key)?;
        let entropy = self.find_training_input(key).map(|input| input.estimate_entropy());
        let (mut hasher, mut floor_size) = (blake3::Hasher::new(), entropy.unwrap_or(0));
        hasher.update(delta_layout.get_header());
        let generate = |tensor| {
            let update = self.generate_tensor(key, tensor)?;
            let size = match self.workload.is_checkpoint(key) {
                _ if entropy.is_some() => 0,
                true => measure_byte_planes(self.get_base_bytes(tensor), &update.file_bytes),
                false => update.file_bytes.len(),
            };
            Some((tensor, update, size))
        };
        for batch in self.layout.get_tensors().chunks(2 * rayon::current_num_threads()) {
            for (tensor, update, size) in batch.par_iter().filter_map(generate).collect::<Vec<_>>()
            {
                file.as_mut().map_or(io::Result::Ok(()), |f| f.write_all(&update.file_bytes))?;
                if delta_layout.find_tensor(&tensor.name).is_some() {
                    hasher.update(&update.delta_bytes);
                    floor_size += size as u64;
                }
            }
        }
        // Writeback would otherwise compete with a timed push.
        file.as_ref().map(File::sync_all).transpose()?;
        Ok(InputDescription { payload_hash: hasher.finalize().into(), floor_size })
    }
}

/// Returns the F32 elements of `scale * B A`, each summed in F64 in rank order.
fn multiply_factors(factors: &[Vec<f32>; 2], rank: usize) -> Vec<u8> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn multiply_with_avx2(factors: &[Vec<f32>; 2], rank: usize) -> Vec<u8> {
            multiply_in_tiles(factors, rank)
        }
        // SAFETY: the processor has AVX2.
        return unsafe { multiply_with_avx2(factors, rank) };
    }
    multiply_in_tiles(factors, rank)
}

/// The sums of a tile's row stay in registers.
#[inline(always)]
fn multiply_in_tiles([factor_a, factor_b]: &[Vec<f32>; 2], rank: usize) -> Vec<u8> {
    const TILE_WIDTH: usize = 32;
    let column_count = factor_a.len() / rank;
    let mut delta = vec![[0; 4]; factor_b.len() / rank * column_count];
    for start in (0..column_count).step_by(TILE_WIDTH) {
        let read_tile_row = |row: &[f32]| {
            std::array::from_fn(|index| row.get(start + index).map_or(0.0, |&a| f64::from(a)))
        };
        let tile: Vec<[f64; TILE_WIDTH]> =
            factor_a.chunks(column_count).map(read_tile_row).collect();
        for (b_row, delta_row) in factor_b.chunks(rank).zip(delta.chunks_mut(column_count)) {
            let mut sums = [0.0; TILE_WIDTH];
            for (&b, a_row) in b_row.iter().zip(&tile) {
                for index in 0..TILE_WIDTH {
                    sums[index] += f64::from(b) * a_row[index];
                }
            }
            for (element, sum) in delta_row[start..].iter_mut().zip(&sums) {
                *element = ((sum * LORA_ALPHA_PER_RANK as f64) as f32).to_le_bytes();
            }
        }
    }
    delta.into_flattened()
}

/// Returns the size of a BF16 tensor's zigzag-coded difference from `base` in units in the last
/// place, as two byte planes under zstd level 1.
fn measure_byte_planes(base: &[u8], checkpoint: &[u8]) -> usize {
    let get_ordinal = |value: bf16| {
        let bits = value.to_bits() as i16;
        bits ^ ((bits >> 15) & i16::MAX)
    };
    let compress_plane = |shift: u32| {
        let bytes = decode_elements(base).zip(decode_elements(checkpoint)).map(|(old, new)| {
            let difference = get_ordinal(new).wrapping_sub(get_ordinal(old));
            (((difference << 1) ^ (difference >> 15)) >> shift) as u8
        });
        let plane: Vec<u8> = bytes.collect();
        let mut output = Vec::with_capacity(zstd_safe::compress_bound(plane.len()));
        zstd_safe::compress(&mut output, &plane, 1).expect("the output has the worst-case size")
    };
    compress_plane(0) + compress_plane(8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_input_is_new_and_a_checkpoint_compresses_like_a_real_one() {
        let shape: ModelShape = "128x2".parse().unwrap();
        let generate = |seed, index| {
            let workload = Workload { seed, model_shape: Some(shape), ..Workload::default() };
            let model = LlamaModel::generate(&workload).unwrap().unwrap();
            let key = DeltaKey::Full(index);
            (workload.is_checkpoint(key), model.generate_input(key, None).unwrap())
        };
        let inputs: Vec<_> =
            (0..10).map(|index| generate(1 + u64::from(index / 5), index % 5)).collect();
        let hashes: std::collections::HashSet<_> =
            inputs.iter().map(|i| i.1.payload_hash).collect();
        assert_eq!(hashes.len(), 10);
        assert_eq!(generate(1, 0).1.payload_hash, inputs[0].1.payload_hash);

        let checkpoints: Vec<_> = inputs.iter().filter(|input| input.0).collect();
        assert_eq!(checkpoints.len(), 4);
        let element_count = shape.compute_size() / 2;
        let bit_count = 8.0 * checkpoints[0].1.floor_size as f64 / element_count as f64;
        assert!((2.7..4.6).contains(&bit_count), "{bit_count} bits an element");
    }
}
