//! Refuses inputs whose trained values a merge would drop, or that have none.

use std::sync::Arc;

use mergemesh_tensor::{
    CheckpointReader, ChunkSource, Ingest, IngestError, IngestLimits, Layout, PayloadError, Tensor,
};
use mergemesh_types::{Weight, count_chunks};

use crate::{error::Result, names::is_buffer, tensors::iter_byte_blocks};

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

/// Refuses the deltas of zeros and of quantized weights that a node refuses. Unless the base is
/// quantized, it reads only up to the first value that is not zero.
pub fn check_delta_content(delta: &dyn ChunkSource, base: &Layout) -> Result<()> {
    let limits = IngestLimits { max_payload_size: u64::MAX };
    let mut ingest = Ingest::for_delta(Arc::new(base.clone()), Weight::MIN, limits);
    let is_quantized = base.get_tensors().iter().any(Tensor::is_quantized);
    let mut buffer = Vec::new();
    let check_chunks = move || {
        for index in 0..count_chunks(delta.get_size()) {
            ingest.consume_bytes(delta.read_chunk(index, &mut buffer)?, &mut |_, _| Ok(()))?;
            if ingest.has_change() && !is_quantized {
                return Ok(());
            }
        }
        ingest.finish().map(drop)
    };
    match check_chunks() {
        // The merge reports such a term with the delta's real weight.
        Ok(()) | Err(IngestError::Payload(PayloadError::TermTooLarge { .. })) => Ok(()),
        Err(IngestError::Payload(error)) => Err(error.into()),
        Err(IngestError::Io(error)) => Err(error.into()),
    }
}
