//! Finds the files of a checkpoint from the path that a user gives.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use mergemesh_api::validate_file_name;
use mergemesh_tensor::{CheckpointReader, ChunkSource, IngestError};
use mergemesh_types::count_chunks;
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    CheckpointError,
    adapter::is_adapter_tensor,
    error::{Result, list_names},
};

const WEIGHTS_NAME: &str = "model.safetensors";
const INDEX_NAME: &str = "model.safetensors.index.json";
const INDEX_SUFFIX: &str = ".index.json";
const ADAPTER_WEIGHTS_NAME: &str = "adapter_model.safetensors";
const ADAPTER_CONFIG_NAME: &str = "adapter_config.json";
const MAX_JSON_SIZE: u64 = 256 << 20;

/// An opened safetensors file, shard index, model directory or adapter directory.
#[derive(Debug)]
pub struct Source {
    pub(crate) reader: CheckpointReader,
    shard_paths: Vec<PathBuf>,
    pub(crate) adapter_config_path: Option<PathBuf>,
    /// The model directory, unless the path named one safetensors file.
    directory: Option<PathBuf>,
}

#[derive(Deserialize)]
struct ShardIndex {
    /// The shard's file name by tensor name.
    weight_map: BTreeMap<String, String>,
}

fn describe_invalid(path: &Path, cause: impl ToString) -> CheckpointError {
    CheckpointError::InvalidFile { path: path.into(), cause: cause.to_string() }
}

fn describe_unreadable(path: &Path, cause: impl Into<IngestError>) -> CheckpointError {
    CheckpointError::Unreadable { path: path.into(), cause: cause.into() }
}

/// Parses a UTF-8 JSON file, with or without a byte order mark.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = File::open(path)
        .and_then(|file| io::read_to_string(file.take(MAX_JSON_SIZE + 1)))
        .map_err(|cause| describe_unreadable(path, cause))?;
    if text.len() as u64 > MAX_JSON_SIZE {
        return Err(describe_invalid(path, format!("the limit is {MAX_JSON_SIZE} bytes")));
    }
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|cause| describe_invalid(path, cause))
}

/// Returns the sorted names in `directory`, without hidden ones such as macOS's `._*`.
fn list_file_names(directory: &Path) -> Result<Vec<String>> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.map_err(|cause| describe_unreadable(directory, cause))?;
    let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
    let mut names: Vec<_> = names.filter(|name| !name.starts_with('.')).collect();
    names.sort();
    Ok(names)
}

/// Returns the weights file or the shard index of a model directory.
fn find_weights(directory: &Path) -> Result<PathBuf> {
    let names = list_file_names(directory)?;
    let select_names = |is_selected: &dyn Fn(&str) -> bool| -> Vec<&String> {
        names.iter().filter(|name| is_selected(name)).collect()
    };
    let mut candidates =
        select_names(&|name| [WEIGHTS_NAME, INDEX_NAME, ADAPTER_WEIGHTS_NAME].contains(&name));
    // Saving one file over a sharded model deletes the shards, and may leave their index.
    if candidates.len() > 1 && !names.iter().any(|name| is_numbered_shard(name)) {
        candidates.retain(|name| *name != INDEX_NAME);
    }
    for suffix in [".safetensors.index.json", ".safetensors"] {
        if candidates.is_empty() {
            candidates = select_names(&|name| name.ends_with(suffix));
        }
    }
    let pickles = select_names(&|name| [".bin", ".pt", ".pth"].iter().any(|s| name.ends_with(s)));
    let cause = match candidates[..] {
        [name] => return Ok(directory.join(name)),
        [] if pickles.is_empty() => "the directory has no safetensors file".to_owned(),
        [] => format!(
            "the directory has no safetensors file, and pickles such as {} are not read; \
             save the model with save_pretrained or safetensors.torch.save_file",
            list_names(&pickles)
        ),
        _ if candidates.iter().all(|name| is_numbered_shard(name)) => {
            format!("the directory has shards, but no {INDEX_NAME}")
        }
        _ => format!(
            "the directory has several models: {}; pass the path of one",
            list_names(&candidates)
        ),
    };
    Err(describe_invalid(directory, cause))
}

/// Recognizes names such as `model-00001-of-00003.safetensors`.
fn is_numbered_shard(name: &str) -> bool {
    let parts = name.strip_suffix(".safetensors").and_then(|stem| stem.rsplit_once("-of-"));
    parts.is_some_and(|(head, count)| {
        head.ends_with(|last: char| last.is_ascii_digit())
            && count.len() >= 5
            && count.parse::<u32>().is_ok_and(|count| count > 1)
    })
}

fn open_shards(path: &Path, shard_paths: &[PathBuf]) -> Result<CheckpointReader> {
    CheckpointReader::open(shard_paths).map_err(|cause| {
        let is_damaged = |shard: &&PathBuf| CheckpointReader::open(&[shard]).is_err();
        describe_unreadable(shard_paths.iter().find(is_damaged).map_or(path, |shard| shard), cause)
    })
}

fn open_index(path: &Path) -> Result<(CheckpointReader, Vec<PathBuf>)> {
    let ShardIndex { weight_map } = read_json_file(path)?;
    let shard_names: BTreeSet<&String> = weight_map.values().collect();
    let is_file_name = |name: &str| Path::new(name).file_name().is_some_and(|last| last == name);
    if let Some(name) = shard_names.iter().find(|name| !is_file_name(name)) {
        return Err(describe_invalid(path, format!("shard {name:?} is not a plain file name")));
    }
    let shard_paths: Vec<_> = shard_names.iter().map(|name| path.with_file_name(name)).collect();
    let reader = open_shards(path, &shard_paths)?;
    let absent_names: Vec<_> =
        weight_map.keys().filter(|name| reader.get_layout().find_tensor(name).is_none()).collect();
    if !absent_names.is_empty() {
        let names = list_names(&absent_names);
        return Err(describe_invalid(path, format!("no shard has the listed tensors {names}")));
    }
    Ok((reader, shard_paths))
}

impl Source {
    pub fn open(path: &Path) -> Result<Self> {
        let weights_path = if path.is_dir() { find_weights(path)? } else { path.to_owned() };
        let file_name = weights_path.file_name().unwrap_or_default().to_string_lossy();
        let is_index = file_name.ends_with(INDEX_SUFFIX);
        let (reader, shard_paths) = if is_index {
            open_index(&weights_path)?
        } else if is_numbered_shard(&file_name) {
            let cause = "this is one shard of a model; pass its directory or its shard index";
            return Err(describe_invalid(&weights_path, cause));
        } else {
            let shard_paths = vec![weights_path.clone()];
            (open_shards(&weights_path, &shard_paths)?, shard_paths)
        };
        let tensors = reader.get_layout().get_tensors();
        let is_adapter = file_name == ADAPTER_WEIGHTS_NAME
            || tensors.iter().any(|tensor| is_adapter_tensor(&tensor.name));
        let adapter_config_path =
            is_adapter.then(|| weights_path.with_file_name(ADAPTER_CONFIG_NAME));
        let directory = (is_index || path.is_dir())
            .then(|| std::path::absolute(&weights_path).map(|path| path.with_file_name("")))
            .transpose()?;
        Ok(Self { reader, shard_paths, adapter_config_path, directory })
    }

    /// Opens a model that can be the base of a pool, which an adapter cannot.
    pub fn open_base(path: &Path) -> Result<Self> {
        let source = Self::open(path)?;
        if source.is_adapter() {
            return Err(describe_invalid(path, "this is an adapter; a base must be a full model"));
        }
        Ok(source)
    }

    pub fn is_adapter(&self) -> bool {
        self.adapter_config_path.is_some()
    }

    pub fn get_shard_paths(&self) -> &[PathBuf] {
        &self.shard_paths
    }

    pub fn get_reader(&self) -> &CheckpointReader {
        &self.reader
    }

    /// Returns the config and tokenizer files of a model directory.
    pub fn list_model_files(&self) -> Result<Vec<PathBuf>> {
        let Some(directory) = &self.directory else { return Ok(Vec::new()) };
        let names = list_file_names(directory)?.into_iter();
        let names = names.filter(|name| validate_file_name(name).is_ok());
        Ok(names.map(|name| directory.join(name)).collect())
    }

    /// Writes all shards as one file in canonical form.
    pub fn write_canonical(&self, output: &mut impl Write) -> io::Result<()> {
        let mut buffer = Vec::new();
        (0..count_chunks(self.reader.get_size()))
            .try_for_each(|index| output.write_all(self.reader.read_chunk(index, &mut buffer)?))
    }
}
