//! Finds trained weights that a trainer has saved beside an adapter, such as LLaVA's
//! `non_lora_trainables.bin`. The adapter alone is then not the trained model.

use std::{
    fs::{self, File},
    io::Read,
    path::Path,
};

use mergemesh_tensor::CheckpointReader;

use super::is_adapter_tensor;
use crate::{directory::list_file_names, error::Result};

const WEIGHTS_EXTENSIONS: [&str; 5] = ["safetensors", "bin", "pt", "pth", "ckpt"];
/// The names of a trainer's state.
const OTHER_FILE_PREFIXES: [&str; 9] = [
    "dl_state_dict",
    "optimizer",
    "random_states",
    "recipe_state",
    "rng_state",
    "sampler",
    "scaler",
    "scheduler",
    "training_args",
];
/// The names of a whole model's files, without their extension and their shard's number.
const MODEL_STEMS: [&str; 3] = ["model", "pytorch_model", "pytorch_model_fsdp"];
/// The state dict of a model with an adapter has one of these in its tensors' names.
const ADAPTED_NAME_MARKERS: [&[u8]; 2] = [b".lora_", b"base_model.model."];
/// A larger pickle is assumed to have tensors.
const MAX_SEARCHED_SIZE: u64 = 1 << 20;
/// A pickle names `torch._utils._rebuild_tensor_v2`, or a similar function, if it has a tensor.
const PICKLED_TENSOR_MARKER: &[u8] = b"_rebuild_";

fn contains_marker(content: &[u8], marker: &[u8]) -> bool {
    content.windows(marker.len()).any(|bytes| bytes == marker)
}

/// Returns whether the file at `path` is the state dict of a model with an adapter, which earlier
/// releases of `Trainer` save too. The names of the tensors are at the start of such a file.
fn is_adapted_state_dict(path: &Path) -> bool {
    let mut content = Vec::new();
    File::open(path).and_then(|file| file.take(MAX_SEARCHED_SIZE).read_to_end(&mut content)).is_ok()
        && ADAPTED_NAME_MARKERS.iter().any(|marker| contains_marker(&content, marker))
}

fn remove_shard_number(stem: &str) -> &str {
    let head = stem.split_once("-of-").and_then(|(head, _)| head.rsplit_once('-'));
    head.map_or(stem, |(stem, _)| stem)
}

fn has_other_weights(path: &Path) -> bool {
    if let Ok(reader) = CheckpointReader::open(&[path]) {
        return !reader.get_layout().get_tensors().iter().any(|t| is_adapter_tensor(&t.name));
    }
    let has_marker = |content: Vec<u8>| contains_marker(&content, PICKLED_TENSOR_MARKER);
    fs::metadata(path).is_ok_and(|metadata| {
        metadata.is_file()
            && (metadata.len() > MAX_SEARCHED_SIZE || fs::read(path).map_or(true, has_marker))
    })
}

/// Returns the names of the files in an adapter's `directory` that hold other trained weights.
/// `is_whole_directory` is false if the user has selected the adapter's file among the models there.
pub(crate) fn list_sidecar_files(
    directory: &Path,
    is_whole_directory: bool,
) -> Result<Vec<String>> {
    let mut names = list_file_names(directory)?;
    names.retain(|name| {
        let ((stem, extension), path) =
            (name.rsplit_once('.').unwrap_or_default(), directory.join(name));
        let is_copy = || {
            MODEL_STEMS.contains(&remove_shard_number(stem))
                && (!is_whole_directory || is_adapted_state_dict(&path))
        };
        WEIGHTS_EXTENSIONS.contains(&extension)
            && stem != "adapter_model"
            && !OTHER_FILE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            && !is_copy()
            && has_other_weights(&path)
    });
    Ok(names)
}
