//! Refuses inputs whose trained values a merge would drop, or that have none.

use mergemesh_tensor::{CheckpointReader, Layout, PayloadError};

use crate::{Source, error::Result, names::is_buffer, tensors::iter_byte_blocks};

/// Fails if the checkpoint's tensor at `index`, or the base's at `base_index`, has quantized
/// weights, unless the two are identical.
pub(crate) fn check_quantization(
    checkpoint: &CheckpointReader,
    index: usize,
    base: &CheckpointReader,
    base_index: Option<usize>,
) -> Result<()> {
    let tensor = &checkpoint.get_layout().get_tensors()[index];
    let base_tensor = base_index.map(|index| &base.get_layout().get_tensors()[index]);
    let quantized = base_tensor.into_iter().chain([tensor]).find(|tensor| tensor.is_quantized());
    let Some(quantized) = quantized.filter(|_| !is_buffer(&tensor.name)) else { return Ok(()) };
    let error = PayloadError::Quantized { name: tensor.name.clone(), dtype: quantized.dtype };
    let is_comparable =
        base_tensor.is_some_and(|base| (base.dtype, &base.shape) == (tensor.dtype, &tensor.shape));
    let Some(base_index) = base_index.filter(|_| is_comparable) else { return Err(error.into()) };
    for (block, base_block) in
        iter_byte_blocks(checkpoint, index).zip(iter_byte_blocks(base, base_index))
    {
        if block? != base_block? {
            return Err(error.into());
        }
    }
    Ok(())
}

/// Applies the checks of a node's [`mergemesh_tensor::Ingest`] on zeros and on quantized weights.
/// It reads only up to the first value that is not zero.
pub fn check_delta_content(delta: &Source, base: &Layout) -> Result<()> {
    let (reader, mut has_change) = (delta.get_reader(), false);
    for (index, tensor) in reader.get_layout().get_tensors().iter().enumerate() {
        let base_tensor = &base.get_tensors()[base.match_delta_tensor(tensor)?];
        let is_merged = base_tensor.dtype.to_float().is_some();
        if !(base_tensor.is_quantized() || is_merged && !has_change) {
            continue;
        }
        for block in iter_byte_blocks(reader, index) {
            if tensor.dtype.has_nonzero_element(&block?) {
                if !is_merged {
                    let (name, dtype) = (tensor.name.clone(), base_tensor.dtype);
                    return Err(PayloadError::Quantized { name, dtype }.into());
                }
                has_change = true;
                break;
            }
        }
    }
    if has_change { Ok(()) } else { Err(PayloadError::ZeroDelta.into()) }
}
