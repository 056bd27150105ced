//! The files in which a loader finds a model's weights.

use std::collections::BTreeMap;

use mergemesh_tensor::{Layout, PayloadError};
use serde_json::json;

use crate::{ModuleFile, list_module_files};

/// Shards depend only on the layout, so that a name has the same bytes on every node.
const MAX_SHARD_COUNT: u64 = 8;

pub struct WeightFiles {
    /// The name of the model file, unless shards replace it.
    pub whole_name: Option<&'static str>,
    /// The files of modules, and the shards with their index.
    pub views: Vec<ModuleFile>,
}

/// Returns the shards that replace the file `name`, followed by their index.
fn list_shards(layout: &Layout, name: &str) -> Result<Vec<ModuleFile>, PayloadError> {
    let tensors: Vec<_> =
        layout.get_tensors().iter().map(|tensor| (&*tensor.name, tensor)).collect();
    // A model's header is longer than its base's, so positions count from the first tensor.
    let header_size = layout.get_header().len() as u64;
    let data_size = layout.get_size() - header_size;
    let get_shard_index = |start: u64| (start - header_size) / (data_size / MAX_SHARD_COUNT + 1);
    let groups: Vec<_> = tensors
        .chunk_by(|(_, left), (_, right)| {
            get_shard_index(left.range.start) == get_shard_index(right.range.start)
        })
        .collect();
    let (stem, mut files, mut weight_map) =
        (name.trim_end_matches(".safetensors"), Vec::new(), BTreeMap::new());
    for (number, group) in (1..).zip(&groups) {
        let shard_name = format!("{stem}-{number:05}-of-{:05}.safetensors", groups.len());
        weight_map.extend(group.iter().map(|(name, _)| (*name, shard_name.clone())));
        files.push(ModuleFile::from_tensors(shard_name, layout, group)?);
    }
    let index = json!({"metadata": {"total_size": data_size}, "weight_map": weight_map});
    files.push(ModuleFile::from_content(format!("{name}.index.json"), index.to_string().into()));
    Ok(files)
}

impl WeightFiles {
    /// The model file of a base with `layout` is called `name`, and is sharded above `max_size`.
    pub fn new(layout: &Layout, name: &'static str, max_size: u64) -> Result<Self, PayloadError> {
        let whole_name = (layout.get_size() <= max_size).then_some(name);
        let mut views = if whole_name.is_some() { Vec::new() } else { list_shards(layout, name)? };
        views.extend(list_module_files(layout)?);
        Ok(Self { whole_name, views })
    }
}
