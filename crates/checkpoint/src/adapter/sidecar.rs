//! Finds trained weights that a trainer has saved beside an adapter, such as LLaVA's
//! `non_lora_trainables.bin`. The adapter alone is then not the trained model.

use std::{fs, path::Path};

use mergemesh_tensor::CheckpointReader;

use super::is_adapter_tensor;
use crate::{directory::list_file_names, error::Result};

const WEIGHTS_EXTENSIONS: [&str; 5] = ["safetensors", "bin", "pt", "pth", "ckpt"];
/// The names of a trainer's state, and of other copies of the adapter or of the whole model.
const OTHER_FILE_PREFIXES: [&str; 12] = [
    "adapter_model",
    "dl_state_dict",
    "model",
    "optimizer",
    "pytorch_model",
    "random_states",
    "recipe_state",
    "rng_state",
    "sampler",
    "scaler",
    "scheduler",
    "training_args",
];
/// A larger pickle is assumed to have tensors.
const MAX_SEARCHED_SIZE: u64 = 1 << 20;
/// A pickle names `torch._utils._rebuild_tensor_v2`, or a similar function, if it has a tensor.
const PICKLED_TENSOR_MARKER: &[u8] = b"_rebuild_";

fn has_other_weights(path: &Path) -> bool {
    if let Ok(reader) = CheckpointReader::open(&[path]) {
        return !reader.get_layout().get_tensors().iter().any(|t| is_adapter_tensor(&t.name));
    }
    let has_marker = |content: Vec<u8>| {
        content.windows(PICKLED_TENSOR_MARKER.len()).any(|bytes| bytes == PICKLED_TENSOR_MARKER)
    };
    fs::metadata(path).is_ok_and(|metadata| {
        metadata.is_file()
            && (metadata.len() > MAX_SEARCHED_SIZE || fs::read(path).map_or(true, has_marker))
    })
}

/// Returns the names of the files in an adapter's `directory` that hold other trained weights.
pub(crate) fn list_sidecar_files(directory: &Path) -> Result<Vec<String>> {
    let mut names = list_file_names(directory)?;
    names.retain(|name| {
        name.rsplit_once('.').is_some_and(|(_, extension)| WEIGHTS_EXTENSIONS.contains(&extension))
            && !OTHER_FILE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            && has_other_weights(&directory.join(name))
    });
    Ok(names)
}
