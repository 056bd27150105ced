//! The config of a diffusers adapter, which has no `adapter_config.json`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, BufReader, Read},
    path::Path,
};

use mergemesh_tensor::Layout;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    CheckpointError,
    error::{Result, describe_invalid, describe_unreadable, list_names},
};

pub(crate) const DIFFUSERS_ADAPTER_NAME: &str = "pytorch_lora_weights.safetensors";
/// A pipeline's adapter has the name of a component before each tensor's name and each option.
const COMPONENT_STEMS: [&str; 3] = ["unet", "transformer", "text_encoder"];

#[derive(Deserialize)]
struct Header {
    #[serde(rename = "__metadata__")]
    metadata: Option<BTreeMap<String, String>>,
}

/// Returns the metadata of the safetensors file at `path`.
pub(super) fn read_metadata(path: &Path) -> Result<BTreeMap<String, String>> {
    let read_header = || -> io::Result<Header> {
        let (mut file, mut size) = (BufReader::new(File::open(path)?), [0; 8]);
        file.read_exact(&mut size)?;
        Ok(serde_json::from_reader(file.take(u64::from_le_bytes(size)))?)
    };
    Ok(read_header()
        .map_err(|cause| describe_unreadable(path, cause))?
        .metadata
        .unwrap_or_default())
}

/// Returns the prefix, with its dot, of the pipeline component that the adapter updates.
pub(super) fn find_component(layout: &Layout) -> Result<&str> {
    let names = layout.get_tensors().iter().map(|tensor| tensor.name.as_str());
    let prefixes: BTreeSet<_> = names.filter_map(|name| name.split_inclusive('.').next()).collect();
    let is_component = |prefix: &&str| {
        COMPONENT_STEMS
            .contains(&prefix.trim_end_matches(|c: char| c.is_ascii_digit() || "._".contains(c)))
    };
    match Vec::from_iter(prefixes) {
        prefixes if !prefixes.iter().all(is_component) => Ok(""),
        prefixes if prefixes.len() == 1 => Ok(prefixes[0]),
        prefixes => Err(CheckpointError::UnsupportedAdapter(format!(
            "it updates the components {} of a pipeline, and a pool holds one of them. Save one \
             adapter for each, with save_lora_weights",
            list_names(&prefixes)
        ))),
    }
}

/// Returns the options of `component`, as JSON, in the metadata of the file at `path`, if it has any.
pub(super) fn read_options(path: &Path, component: &str) -> Result<Option<String>> {
    let Some(text) = read_metadata(path)?.remove("lora_adapter_metadata") else { return Ok(None) };
    let options: BTreeMap<String, &RawValue> = serde_json::from_str(&text)
        .map_err(|cause| describe_invalid(path, format!("lora_adapter_metadata: {cause}")))?;
    let select_option = |(name, value): (String, _)| {
        let name = name.strip_prefix(component).unwrap_or(&name);
        (!name.contains('.')).then(|| (name.to_owned(), value))
    };
    let options: BTreeMap<_, _> = options.into_iter().filter_map(select_option).collect();
    Ok(Some(serde_json::to_string(&options).expect("the keys are strings")))
}
