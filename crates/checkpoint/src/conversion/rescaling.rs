//! Detects an RWKV model that was saved after a forward pass in evaluation mode. That pass divides
//! some matrices by a power of two in place, and the saved files have no record of it.

use super::{Conversion, Update};
use crate::{CheckpointError, error::Result, sample::find_divisor};

const RESCALED_SUFFIXES: [&str; 2] = [".attention.output.weight", ".feed_forward.value.weight"];

fn is_rescalable(name: &str) -> bool {
    name.contains("blocks.") && RESCALED_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

impl Conversion<'_> {
    /// Fails if the input has a rescaled matrix, which each reader would divide again.
    pub(super) fn check_scales(&self) -> Result<()> {
        for Update { base, replacement, .. } in self.updates.values() {
            let name = &base.get_tensor().name;
            if let Some(replacement) = replacement.as_ref().filter(|_| is_rescalable(name))
                && let Some(divisor) = find_divisor(base, replacement)?
            {
                return Err(CheckpointError::Mismatch(format!(
                    "tensor {name:?} is close to the base's divided by {divisor}, as after an evaluation \
                     of an RWKV model whose rescale_every is not 0; save the model after a forward pass \
                     in training mode, or pass --force"
                )));
            }
        }
        Ok(())
    }
}
