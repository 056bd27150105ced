//! Recognizes quantized weights whose codes are stored as floats. A loader multiplies them by their
//! scales, and so would scale an update too.

use mergemesh_tensor::{Layout, Tensor};
use serde_json::Value;

use crate::{CheckpointError, config::find_text_setting, error::Result};

/// What quantizers append to the name of a matrix for its scales.
const SCALE_SUFFIXES: [&str; 5] = ["_scale_inv", "_scale", "_scales", "._scale", ".absmax"];
/// The names of the scales beside a module's `weight`.
const SCALE_NAMES: [&str; 4] = ["scale_weight", "SCB", "scales", "scale"];
/// Without a config, only this many of `SCALE_NAMES` count, since trained parameters have the others too.
const UNAMBIGUOUS_NAME_COUNT: usize = 2;

pub(crate) fn is_quantized_config(config: &Value) -> bool {
    !find_text_setting(config, "quantization_config").is_null()
}

/// Fails if one of `tensors` has scales in `base`. `config` is the model's, or null.
pub(crate) fn check_scaled_weights<'a>(
    base: &Layout,
    config: &Value,
    tensors: impl IntoIterator<Item = &'a Tensor>,
) -> Result<()> {
    let name_count =
        if is_quantized_config(config) { SCALE_NAMES.len() } else { UNAMBIGUOUS_NAME_COUNT };
    let is_float_matrix = |it: &&Tensor| it.dtype.to_float().is_some() && it.shape.len() > 1;
    for Tensor { name, .. } in tensors.into_iter().filter(is_float_matrix) {
        let siblings = (SCALE_NAMES[..name_count].iter())
            .filter_map(|scale| Some(format!("{}{scale}", name.strip_suffix("weight")?)));
        let mut names =
            SCALE_SUFFIXES.iter().map(|suffix| format!("{name}{suffix}")).chain(siblings);
        if let Some(scale_name) = names.find(|it| base.find_tensor(it).is_some()) {
            return Err(CheckpointError::Mismatch(format!(
                "the base's tensor {name:?} has quantized weights, which a loader multiplies by \
                 {scale_name:?}, so no update can be added to it. A cast does not dequantize: \
                 create a pool from the dequantized model"
            )));
        }
    }
    Ok(())
}
