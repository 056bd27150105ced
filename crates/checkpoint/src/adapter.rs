//! The low-rank update of one LoRA layer.

use std::io;

use mergemesh_codec::Factors;
use mergemesh_tensor::{Layout, Tensor};

use crate::{CheckpointError, adapter_config::AdapterConfig, error::Result, tensors::FloatTensor};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Factor {
    A,
    B,
}

const FACTOR_SUFFIXES: [(&str, Factor); 4] = [
    (".lora_A.weight", Factor::A),
    (".lora_B.weight", Factor::B),
    (".lora_embedding_A", Factor::A),
    (".lora_embedding_B", Factor::B),
];

pub(crate) fn is_adapter_tensor(name: &str) -> bool {
    [".lora_A.", ".lora_B.", ".lora_embedding_A"].iter().any(|segment| name.contains(segment))
}

/// Returns the module that the tensor called `name` is a factor of.
pub(crate) fn parse_factor_name(name: &str) -> Option<(&str, Factor)> {
    FACTOR_SUFFIXES.iter().find_map(|(suffix, factor)| Some((name.strip_suffix(suffix)?, *factor)))
}

/// `scale * B A`, or its transpose.
#[derive(Clone, Copy)]
pub(crate) struct LowRankUpdate<T> {
    a: T,
    b: T,
    scale: f64,
    is_transposed: bool,
}

/// Returns whether the layers beside `target` store (input, output), as GPT-2's `Conv1D` does. The
/// length of a non-square layer's bias reveals that.
fn infer_transposition(base: &Layout, target: &Tensor) -> Option<bool> {
    let get_parent = |name: &str| name.rsplitn(3, '.').nth(2).map(str::len);
    let parent = &target.name[..get_parent(&target.name)? + 1];
    let mut findings = base.get_tensors().iter().filter_map(|tensor| {
        let is_sibling = tensor.name.starts_with(parent)
            && get_parent(&tensor.name).is_some_and(|length| length + 1 == parent.len());
        let module = tensor.name.strip_suffix(".weight").filter(|_| is_sibling)?;
        let bias = base.find_tensor(&format!("{module}.bias"))?;
        match (&tensor.shape[..], &bias.shape[..]) {
            ([rows, columns], [length]) if rows != columns => Some(length == columns),
            _ => None,
        }
    });
    let first = findings.next()?;
    findings.all(|finding| finding == first).then_some(first)
}

impl<T> LowRankUpdate<T> {
    pub fn map_factors<'a, U>(&'a self, convert: impl Fn(&'a T) -> U) -> LowRankUpdate<U> {
        let Self { scale, is_transposed, .. } = *self;
        LowRankUpdate { a: convert(&self.a), b: convert(&self.b), scale, is_transposed }
    }
}

impl<'a> LowRankUpdate<FloatTensor<'a>> {
    pub fn new(
        config: &AdapterConfig,
        module: &str,
        [a, b]: [FloatTensor<'a>; 2],
        base: &Layout,
        target: &Tensor,
    ) -> Result<Self> {
        let describe_mismatch = || {
            CheckpointError::Mismatch(format!(
                "the LoRA factors of {module:?} have shapes {:?} and {:?}, which do not give the \
                 shape {:?} of {:?} in the base model",
                a.tensor.shape, b.tensor.shape, target.shape, target.name
            ))
        };
        // A convolution's A has the kernel's dimensions, and its B a kernel of size 1.
        let ([rank, input_shape @ ..], [output_size, b_rank, kernel @ ..]) =
            (&a.tensor.shape[..], &b.tensor.shape[..])
        else {
            return Err(describe_mismatch());
        };
        if rank != b_rank || kernel.iter().any(|&length| length != 1) {
            return Err(describe_mismatch());
        }
        let fits = target.shape.split_first() == Some((output_size, input_shape));
        let fits_transposed =
            matches!(input_shape, [input_size] if target.shape == [*input_size, *output_size]);
        let is_transposed = match (fits, fits_transposed) {
            (false, false) => return Err(describe_mismatch()),
            // PEFT overwrites `fan_in_fan_out` for each layer, so the file has the last layer's.
            (true, true) => {
                a.tensor.name.ends_with("lora_embedding_A")
                    || infer_transposition(base, target).unwrap_or(config.fan_in_fan_out)
            }
            _ => fits_transposed,
        };
        // The config's patterns see the prefix of a DDP wrapper that is inside the PEFT model.
        let is_in_ddp = a.tensor.name.contains("base_model.model.module.");
        let module = if is_in_ddp { &format!("module.{module}") } else { module };
        Ok(Self { a, b, scale: config.compute_scale(module, *rank)?, is_transposed })
    }

    pub fn get_rank(&self) -> usize {
        self.a.tensor.shape[0] as usize
    }

    /// Returns matrices whose product has the target's orientation.
    pub fn load_factors(&self) -> io::Result<Factors> {
        let read_all = |factor: FloatTensor| factor.read_values(0..factor.tensor.count_elements());
        let (a, b, rank) = (read_all(self.a)?, read_all(self.b)?, self.get_rank());
        let (left, right) = match self.is_transposed {
            true => (transpose_matrix(&a, a.len() / rank), transpose_matrix(&b, rank)),
            false => (b, a),
        };
        Ok(Factors::new(left, &right, rank, self.scale))
    }
}

fn transpose_matrix(values: &[f32], column_count: usize) -> Vec<f32> {
    let iter_column = |column| values.iter().skip(column).step_by(column_count).copied();
    (0..column_count).flat_map(iter_column).collect()
}
