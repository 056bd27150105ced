//! The arithmetic of a delta. Each element is computed alone, so threads cannot change its bits.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use mergemesh_tensor::{Dtype, Layout, PayloadError, TensorSpec};
use rayon::prelude::*;

use crate::{adapter::Factors, conversion::Update, error::Result};

fn compute_block(update: &Update, factors: Option<&Factors>, block: Range<u64>) -> Result<Vec<u8>> {
    let mut sums = match factors {
        Some(factors) => factors.multiply_range(block.clone()),
        None => vec![0.0; (block.end - block.start) as usize],
    };
    if let Some(replacement) = update.replacement {
        let values = replacement.read_values(block.clone())?;
        let base_values = update.base.read_values(block.clone())?;
        for ((sum, value), base) in sums.iter_mut().zip(values).zip(base_values) {
            // A merge copies the base's non-finite elements, such as a mask's -infinity.
            *sum += if base.is_finite() { f64::from(value) - f64::from(base) } else { 0.0 };
        }
    }
    if let Some(offset) = sums.iter().position(|&sum| !(sum as f32).is_finite()) {
        let (name, index) = (update.base.tensor.name.clone(), block.start + offset as u64);
        return Err(PayloadError::NonFinite { name, index, value: sums[offset] as f32 }.into());
    }
    Ok(sums.into_iter().map(|sum| (sum as f32).to_le_bytes()).collect::<Vec<_>>().into_flattened())
}

/// Memory holds one block for each thread, and the LoRA factors of one layer.
pub(crate) fn write_delta(updates: &[Update], output: &File) -> Result<()> {
    let create_spec = |Update { base, .. }: &Update| TensorSpec {
        name: base.tensor.name.clone(),
        dtype: Dtype::F32,
        shape: base.tensor.shape.clone(),
    };
    let layout = Layout::new(updates.iter().map(create_spec).collect())?;
    output.write_all_at(layout.get_header(), 0)?;
    for update in updates {
        let tensor = layout.find_tensor(&update.base.tensor.name).expect("it has every update");
        let factors = update.low_rank.map(|low_rank| low_rank.load_factors()).transpose()?;
        let write_block = |block: Range<u64>| -> Result<()> {
            let offset = tensor.range.start + block.start * Dtype::F32.get_size() as u64;
            Ok(output.write_all_at(&compute_block(update, factors.as_ref(), block)?, offset)?)
        };
        let blocks: Vec<_> = update.base.iter_blocks().collect();
        if let Some(error) = blocks.into_par_iter().find_map_first(|b| write_block(b).err()) {
            return Err(error);
        }
    }
    Ok(())
}
