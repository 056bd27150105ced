//! Synthetic checkpoints.

use std::path::Path;

use anyhow::{Context, Result};
use rand::RngExt;
use safetensors::{Dtype, tensor::TensorView};

/// 20 tensors of 250 x 500 F32 elements are 10 MB.
const TENSOR_COUNT: usize = 20;
const SHAPE: [usize; 2] = [250, 500];

/// Writes 10 MB of random values whose magnitude is below `scale`, most of them far below.
pub fn write_random_checkpoint(path: &Path, scale: f32) -> Result<()> {
    let mut generator = rand::rng();
    let mut create_element =
        |_| (scale * generator.random_range(-1.0f32..1.0).powi(3)).to_le_bytes();
    let buffers: Vec<Vec<u8>> = (0..TENSOR_COUNT)
        .map(|_| (0..SHAPE[0] * SHAPE[1]).flat_map(&mut create_element).collect())
        .collect();
    let mut tensors = Vec::new();
    for (index, buffer) in buffers.iter().enumerate() {
        let view = TensorView::new(Dtype::F32, SHAPE.to_vec(), buffer)?;
        tensors.push((format!("layers.{index}.weight"), view));
    }
    safetensors::serialize_to_file(tensors, None, path)
        .with_context(|| format!("cannot write {path:?}"))
}
