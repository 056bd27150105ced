//! The tensors of the training runs' checkpoints and adapters, and their entropy.

use mergemesh_tensor::{Dtype, Tensor};

use super::{
    RunKind, TrainingRun,
    entropy::EntropyEstimator,
    walk::{BLOCK_LENGTH, WalkGenerator, WalkScales},
};
use crate::llama::{LORA_A_SCALE, LORA_B_SCALE, LlamaModel, TensorUpdate, is_adapted};

/// The elements of each tensor from which its entropy is estimated.
const ENTROPY_SAMPLE_LENGTH: usize = 16 * BLOCK_LENGTH;

/// Push number `index` of a run.
#[derive(Clone, Copy)]
pub(crate) struct TrainingInput<'a> {
    pub model: &'a LlamaModel,
    pub walks: &'a WalkGenerator,
    pub run: TrainingRun,
    pub slot: u32,
    pub index: u32,
}

/// Rounds a finite value to the nearest BF16. Unlike `bf16::from_f32`, it has no branch.
#[inline(always)]
fn round_to_bf16(value: f32) -> f32 {
    let bits = value.to_bits();
    f32::from_bits(bits.wrapping_add(0x7fff + ((bits >> 16) & 1)) & 0xffff_0000)
}

#[inline(always)]
fn decode_bf16(bytes: [u8; 2]) -> f32 {
    f32::from_bits(u32::from(u16::from_le_bytes(bytes)) << 16)
}

/// Appends `values`, which are exact in `dtype`, as F32 or BF16.
pub(crate) fn append_elements(output: &mut Vec<u8>, values: &[f32], dtype: Dtype) {
    match dtype {
        Dtype::F32 => output.extend(values.iter().flat_map(|value| value.to_le_bytes())),
        _ => output.extend(values.iter().flat_map(|v| ((v.to_bits() >> 16) as u16).to_le_bytes())),
    }
}

impl TrainingInput<'_> {
    pub fn get_dtype(&self) -> Dtype {
        if self.run.is_f32 { Dtype::F32 } else { Dtype::BF16 }
    }

    pub fn is_frozen(&self, tensor: &Tensor) -> bool {
        let RunKind::Partial { layer_fraction } = self.run.kind else { return false };
        let frozen_count = ((1.0 - layer_fraction) * self.model.shape.layer_count as f64) as u64;
        let layer = tensor.name.split('.').find_map(|part| part.parse::<u64>().ok());
        layer.is_none_or(|layer| layer < frozen_count)
    }

    /// Calls `visit` with the base's and the checkpoint's elements of the first `length`, in blocks.
    fn visit_checkpoint(
        &self,
        tensor: &Tensor,
        length: usize,
        mut visit: impl FnMut(&[[u8; 2]], &[f32]),
    ) {
        let TrainingRun { kind, update_scale, step_ratio, is_f32, .. } = self.run;
        let (walk_index, step_count) =
            if kind == RunKind::Unrelated { (self.index, 0) } else { (0, self.index) };
        let name = format!("{} {walk_index} {}", self.slot, tensor.name);
        let scales = WalkScales { start: update_scale, step: update_scale * step_ratio };
        let mut point =
            (!self.is_frozen(tensor)).then(|| self.walks.open_point(&name, scales, step_count));
        for base in self.model.get_base_bytes(tensor).as_chunks().0[..length].chunks(BLOCK_LENGTH) {
            let mut block = point.as_mut().map_or([0.0; BLOCK_LENGTH], |p| p.generate_block());
            block.iter_mut().zip(base).for_each(|(value, &base)| *value += decode_bf16(base));
            if !is_f32 {
                block.iter_mut().for_each(|value| *value = round_to_bf16(*value));
            }
            visit(base, &block[..base.len()]);
        }
    }

    pub fn generate_checkpoint_tensor(&self, tensor: &Tensor) -> TensorUpdate {
        let length = tensor.count_elements() as usize;
        let [mut file_bytes, mut delta_bytes] =
            [2, 4].map(|size| Vec::with_capacity(size * length));
        self.visit_checkpoint(tensor, length, |base, values| {
            append_elements(&mut file_bytes, values, self.get_dtype());
            let deltas = values.iter().zip(base).map(|(value, &base)| value - decode_bf16(base));
            delta_bytes.extend(deltas.flat_map(f32::to_le_bytes));
        });
        TensorUpdate { file_bytes, delta_bytes }
    }

    /// Returns the factors A and B. Both take steps of the same size, as they do under Adam.
    pub fn generate_factors(&self, tensor: &Tensor, rank: usize) -> [Vec<f32>; 2] {
        [(1, LORA_A_SCALE), (0, LORA_B_SCALE)].map(|(axis, start)| {
            let name = format!("{} {} {axis}", self.slot, tensor.name);
            let scales = WalkScales { start, step: LORA_B_SCALE * self.run.step_ratio };
            let mut point = self.walks.open_point(&name, scales, self.index);
            let values = std::iter::repeat_with(|| point.generate_block()).flatten();
            values.take(rank * tensor.shape[axis] as usize).map(round_to_bf16).collect()
        })
    }

    /// Returns the entropy in bytes given the run's previous push. It is given the base, or zero
    /// factors, for a first push and for an unrelated checkpoint, which is closer to the base.
    pub fn estimate_entropy(&self) -> u64 {
        let previous_index =
            self.index.checked_sub(1).filter(|_| self.run.kind != RunKind::Unrelated);
        let previous = previous_index.map(|index| Self { index, ..*self });
        let (mut estimator, dtype) = (EntropyEstimator::default(), self.get_dtype());
        let tensors = self.model.layout.get_tensors().iter();
        if let RunKind::Adapter { rank } = self.run.kind {
            for tensor in tensors.filter(|tensor| is_adapted(tensor)) {
                let values = self.generate_factors(tensor, rank).concat();
                let references =
                    previous.map(|input| input.generate_factors(tensor, rank).concat());
                let references = references.unwrap_or_else(|| vec![0.0; values.len()]);
                estimator.add_sample(&references, &values, dtype, values.len());
            }
            return estimator.compute_size();
        }
        for tensor in tensors.filter(|tensor| !self.is_frozen(tensor)) {
            let element_count = tensor.count_elements() as usize;
            let length = element_count.min(ENTROPY_SAMPLE_LENGTH);
            let generate_sample = |input: Self| {
                let mut sample = Vec::new();
                input.visit_checkpoint(tensor, length, |_, values| sample.extend(values));
                sample
            };
            let references = previous.map(generate_sample).unwrap_or_else(|| {
                let base = &self.model.get_base_bytes(tensor).as_chunks().0[..length];
                base.iter().copied().map(decode_bf16).collect()
            });
            estimator.add_sample(&references, &generate_sample(*self), dtype, element_count);
        }
        estimator.compute_size()
    }
}
