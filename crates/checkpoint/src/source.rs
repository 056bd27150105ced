//! Finds the files of a checkpoint from the path that a user gives.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use mergemesh_api::DIFFUSERS_FILE_NAME;
use mergemesh_tensor::{CheckpointReader, ChunkSource};
use mergemesh_types::count_chunks;

use crate::{
    ModelFiles,
    adapter::{DIFFUSERS_ADAPTER_NAME, is_adapter_tensor, list_sidecar_files},
    config::{CONFIG_NAME, WEIGHTS_KEY, check_weights_key, is_config},
    directory::{FilePaths, list_file_names, list_model_files, list_module_directories},
    error::{Result, describe_invalid, describe_unreadable, list_names},
    json::read_optional_config,
    module_file::format_tensor_prefix,
    scaled_weights::{check_scaled_weights, is_quantized_config},
    shards::{is_numbered_shard, open_index, open_shards},
};

const WEIGHTS_NAME: &str = "model.safetensors";
const INDEX_NAME: &str = "model.safetensors.index.json";
const INDEX_SUFFIX: &str = ".index.json";
pub(crate) const ADAPTER_WEIGHTS_NAME: &str = "adapter_model.safetensors";
const ADAPTER_PICKLE_NAME: &str = "adapter_model.bin";
const ADAPTER_CONFIG_NAME: &str = "adapter_config.json";
/// A directory's file with one of these names is its model, whatever else it holds.
const CONVENTIONAL_NAMES: [&str; 6] = [
    WEIGHTS_NAME,
    INDEX_NAME,
    ADAPTER_WEIGHTS_NAME,
    DIFFUSERS_FILE_NAME,
    "diffusion_pytorch_model.safetensors.index.json",
    DIFFUSERS_ADAPTER_NAME,
];
/// The loaders read a pickle whose name starts with one of these, and no safetensors file of another name.
const PICKLE_STEMS: [&str; 4] =
    ["pytorch_model", "adapter_model", "diffusion_pytorch_model", "pytorch_lora_weights"];

/// An opened safetensors file, shard index, model directory or adapter directory.
#[derive(Debug)]
pub struct Source {
    pub(crate) reader: Arc<CheckpointReader>,
    /// Each file, with the prefix that its tensors' names get.
    shards: Vec<(PathBuf, String)>,
    pub(crate) adapter_config_path: Option<PathBuf>,
    /// The files beside an adapter that hold other trained weights.
    pub(crate) sidecar_files: Vec<String>,
    /// The directory whose config describes the weights, if there is one.
    directory: Option<PathBuf>,
    /// False if the path named one safetensors file.
    is_whole_directory: bool,
}

fn has_weights(directory: &Path) -> Result<bool> {
    let names = list_file_names(directory)?;
    Ok(names.iter().any(|name| name.ends_with(".safetensors") || name.starts_with("pytorch_model")))
}

/// Returns the name of the file that a config tells `transformers` to load, if it has one.
fn read_weights_name(directory: &Path) -> Result<Option<String>> {
    let config = read_optional_config(&directory.join(CONFIG_NAME))?;
    Ok(config[WEIGHTS_KEY].as_str().map(str::to_owned))
}

/// Returns the weights file or the shard index of a model directory.
fn find_weights(directory: &Path) -> Result<PathBuf> {
    let names = list_file_names(directory)?;
    let select_names = |is_selected: &dyn Fn(&str) -> bool| -> Vec<&String> {
        names.iter().filter(|name| is_selected(name)).collect()
    };
    let mut candidates = select_names(&|name| CONVENTIONAL_NAMES.contains(&name));
    // Saving one file over a sharded model deletes the shards, and may leave their index.
    if candidates.len() > 1 && !names.iter().any(|name| is_numbered_shard(name)) {
        candidates.retain(|name| !name.ends_with(INDEX_SUFFIX));
    }
    let has_file = |name: &str| names.iter().any(|other| other == name);
    if let Some(name) = read_weights_name(directory)? {
        // The config beside an adapter is its base's, whose weights are elsewhere.
        candidates.retain(|other| *other == ADAPTER_WEIGHTS_NAME);
        candidates.extend(select_names(&|other| other == name));
        if candidates.is_empty() {
            let cause = format!(
                "{WEIGHTS_KEY:?} in its {CONFIG_NAME} is {name:?}, which is no file in this \
                 directory; pass the path of the weights"
            );
            return Err(describe_invalid(directory, cause));
        }
    }
    let pickles = select_names(&|name| [".bin", ".pt", ".pth"].iter().any(|s| name.ends_with(s)));
    let has_stem = |name: &str| PICKLE_STEMS.iter().any(|stem| name.starts_with(stem));
    let has_pickled_model = pickles.iter().any(|name| has_stem(name));
    // Only a variant such as `model.fp16.safetensors` has the weights of a pickled model.
    let may_be_model = |name: &str| {
        !has_pickled_model
            || has_stem(name)
            || name.starts_with("model.")
            || is_numbered_shard(name)
    };
    for suffix in [".safetensors.index.json", ".safetensors"] {
        if candidates.is_empty() {
            candidates = select_names(&|name| name.ends_with(suffix) && may_be_model(name));
        }
    }
    // `transformers` loads an adapter on top of the model beside it.
    if !candidates.is_empty() && has_file(ADAPTER_CONFIG_NAME) && !has_file(ADAPTER_WEIGHTS_NAME) {
        candidates.extend(select_names(&|name| name == ADAPTER_PICKLE_NAME));
    }
    let cause = match candidates[..] {
        [name] => return Ok(directory.join(name)),
        [] if pickles.is_empty() => "the directory has no safetensors file".to_owned(),
        [] => format!(
            "the directory has no model as safetensors, and pickles such as {} are not read; \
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

/// Opens a safetensors file or a shard index.
fn open_weights(path: &Path) -> Result<(CheckpointReader, Vec<PathBuf>)> {
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    if file_name.ends_with(INDEX_SUFFIX) {
        open_index(path)
    } else if is_numbered_shard(&file_name) {
        let cause = "this is one shard of a model; pass its directory or its shard index";
        Err(describe_invalid(path, cause))
    } else {
        let shard_paths = vec![path.to_owned()];
        Ok((open_shards(path, &shard_paths)?, shard_paths))
    }
}

/// Returns the weight files of the modules in `root`, each with the prefix of its tensors' names.
fn list_module_shards(root: &Path) -> Result<Vec<(PathBuf, String)>> {
    let mut shards = Vec::new();
    for name in list_module_directories(root)? {
        if has_weights(&root.join(&name))? {
            let (_, paths) = open_weights(&find_weights(&root.join(&name))?)?;
            shards.extend(paths.into_iter().map(|path| (path, format_tensor_prefix(&name))));
        }
    }
    Ok(shards)
}

/// Fails with advice if `path` does not exist and has the form of a Hub id, such as `owner/name`.
fn check_hub_id(path: &Path) -> Result<()> {
    let id = path.to_string_lossy();
    let is_id = id.split('/').count() <= 2
        && id.split('/').all(|part| part.starts_with(char::is_alphanumeric))
        && id.chars().all(|c| c.is_ascii_alphanumeric() || "/_-.".contains(c))
        && ![".safetensors", ".json"].iter().any(|suffix| id.ends_with(suffix));
    match path.try_exists() {
        Ok(false) if is_id => {
            let message = format!(
                "no such file or directory. If it is a Hub id, run `hf download {id} --local-dir \
                 DIRECTORY`, and pass that directory"
            );
            Err(describe_unreadable(path, io::Error::new(io::ErrorKind::NotFound, message)))
        }
        _ => Ok(()),
    }
}

impl Source {
    pub fn open(path: &Path) -> Result<Self> {
        check_hub_id(path)?;
        let is_whole_directory = path.is_dir() || path.to_string_lossy().ends_with(INDEX_SUFFIX);
        let root =
            match std::path::absolute(path).map_err(|cause| describe_unreadable(path, cause))? {
                root if path.is_dir() => root,
                file_path => file_path.with_file_name(""),
            };
        let mut shards = if is_whole_directory { list_module_shards(&root)? } else { Vec::new() };
        let (has_modules, mut main_reader) = (!shards.is_empty(), None);
        if !path.is_dir() || !has_modules || has_weights(path)? {
            let weights_path = if path.is_dir() { find_weights(path)? } else { path.to_owned() };
            let (reader, paths) = open_weights(&weights_path)?;
            shards.extend(paths.into_iter().map(|path| (path, String::new())));
            main_reader = Some(reader);
        }
        let reader = match main_reader.filter(|_| !has_modules) {
            Some(reader) => reader,
            None => CheckpointReader::open_with_prefixes(&shards)
                .map_err(|cause| describe_unreadable(path, cause))?,
        };
        let is_peft_directory = shards.iter().any(|(path, _)| path.ends_with(ADAPTER_WEIGHTS_NAME));
        let is_adapter = is_peft_directory
            || reader.get_layout().get_tensors().iter().any(|t| is_adapter_tensor(&t.name));
        let has_config = is_whole_directory
            || is_adapter
            || CONVENTIONAL_NAMES.iter().any(|name| path.ends_with(name));
        Ok(Self {
            reader: Arc::new(reader),
            shards,
            adapter_config_path: is_adapter.then(|| root.join(ADAPTER_CONFIG_NAME)),
            sidecar_files: if is_peft_directory {
                list_sidecar_files(&root, path.is_dir())?
            } else {
                Vec::new()
            },
            directory: has_config.then_some(root),
            is_whole_directory,
        })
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

    /// Returns every file that holds tensors.
    pub fn list_shard_paths(&self) -> Vec<PathBuf> {
        self.shards.iter().map(|(path, _)| path.clone()).collect()
    }

    /// Returns the first file that is no module's. In a pulled model, it has the set digest.
    pub(crate) fn find_main_path(&self) -> &Path {
        &self.shards.iter().find(|(_, prefix)| prefix.is_empty()).unwrap_or(&self.shards[0]).0
    }

    /// Returns whether some tensors have other names than in their files.
    pub fn has_modules(&self) -> bool {
        self.shards.iter().any(|(_, prefix)| !prefix.is_empty())
    }

    pub fn get_reader(&self) -> &Arc<CheckpointReader> {
        &self.reader
    }

    /// Returns the config and tokenizer files of a model directory.
    pub fn list_model_files(&self) -> Result<FilePaths> {
        let directory = self.directory.as_deref().filter(|_| self.is_whole_directory);
        directory.map_or(Ok(FilePaths::new()), list_model_files)
    }

    /// Like [`Self::list_model_files`], and fails if a pulled directory with them would not load,
    /// or would scale its updates.
    pub fn list_pool_files(&self) -> Result<FilePaths> {
        let files = self.list_model_files()?;
        for (name, path) in files.iter().filter(|(name, _)| name.ends_with(CONFIG_NAME)) {
            let content = fs::read(path).map_err(|cause| describe_unreadable(path, cause))?;
            check_weights_key(name, &content)?;
        }
        let config = files.get(CONFIG_NAME).map(|path| read_optional_config(path)).transpose()?;
        if let Some(config) = config.filter(is_quantized_config) {
            let layout = self.reader.get_layout();
            check_scaled_weights(layout, &config, layout.get_tensors())?;
        }
        Ok(files)
    }

    /// Reads the config and tokenizer files, also those beside a file with a conventional name.
    pub fn read_model_files(&self) -> Result<ModelFiles> {
        let paths = self.directory.as_deref().map_or(Ok(FilePaths::new()), list_model_files)?;
        // An invalid config would otherwise count as none, and so skip each check that reads it.
        for (_, path) in paths.iter().filter(|(name, _)| is_config(name)) {
            read_optional_config(path)?;
        }
        ModelFiles::read(&paths)
    }

    /// Writes all shards as one file in canonical form.
    pub fn write_canonical(&self, output: &mut impl Write) -> io::Result<()> {
        let mut buffer = Vec::new();
        (0..count_chunks(self.reader.get_size()))
            .try_for_each(|index| output.write_all(self.reader.read_chunk(index, &mut buffer)?))
    }
}
