//! The parts of a model directory besides its main weights: modules, configs and tokenizers.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use mergemesh_api::{is_valid_directory, validate_file_name};
use serde::Deserialize;

use crate::{
    error::{Result, describe_invalid, describe_unreadable},
    json::{read_json_file, read_optional_config},
};

pub(crate) const MODULES_NAME: &str = "modules.json";

/// Paths by their name in a model directory.
pub type FilePaths = BTreeMap<String, PathBuf>;

#[derive(Deserialize)]
struct ModuleEntry {
    path: String,
}

/// Returns the sorted names in `directory`, without hidden ones such as macOS's `._*`.
pub(crate) fn list_file_names(directory: &Path) -> Result<Vec<String>> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.map_err(|cause| describe_unreadable(directory, cause))?;
    let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
    let mut names: Vec<_> = names.filter(|name| !name.starts_with('.')).collect();
    names.sort();
    Ok(names)
}

/// Returns the modules that a sentence-transformers `Router` in `directory` dispatches to.
fn list_routed_modules(directory: &Path) -> Result<Vec<String>> {
    // `Asym`, the router's predecessor, has the same keys in `config.json`.
    let paths = ["router_config.json", "config.json"].map(|name| directory.join(name));
    let Some(path) = paths.iter().find(|path| path.exists()) else { return Ok(Vec::new()) };
    let config = read_optional_config(path)?;
    let types = config["types"].as_object().filter(|_| config["structure"].is_object());
    Ok(types.into_iter().flat_map(|types| types.keys().cloned()).collect())
}

/// Returns the subdirectories that `modules.json` declares. Others, such as a trainer's
/// `checkpoint-500` or `onnx`, are no part of the model.
pub(crate) fn list_module_directories(root: &Path) -> Result<Vec<String>> {
    let list_path = root.join(MODULES_NAME);
    if !list_path.exists() {
        return Ok(Vec::new());
    }
    let entries: Vec<ModuleEntry> = read_json_file(&list_path)?;
    let mut pending: Vec<String> = entries.into_iter().map(|entry| entry.path).collect();
    let mut directories = Vec::new();
    while let Some(name) = pending.pop() {
        if !name.is_empty() && !is_valid_directory(&name) {
            let cause = format!("module path {name:?} is not a plain name of a subdirectory");
            return Err(describe_invalid(&list_path, cause));
        } else if directories.contains(&name) {
            continue;
        }
        let routed = list_routed_modules(&root.join(&name))?;
        pending.extend(routed.iter().map(|child| join_names(&name, child)));
        directories.push(name);
    }
    // A module without files, such as `Normalize`, has no directory in a Git repository.
    directories.retain(|name| !name.is_empty() && root.join(name).is_dir());
    directories.sort();
    Ok(directories)
}

fn join_names(directory: &str, name: &str) -> String {
    if directory.is_empty() { name.to_owned() } else { format!("{directory}/{name}") }
}

/// Returns the config and tokenizer files of the model in `root`.
pub(crate) fn list_model_files(root: &Path) -> Result<FilePaths> {
    let mut directories = list_module_directories(root)?;
    directories.push(String::new());
    let mut files = FilePaths::new();
    while let Some(directory) = directories.pop() {
        for file_name in list_file_names(&root.join(&directory))? {
            let name = join_names(&directory, &file_name);
            let path = root.join(&name);
            // A processor saves each further tokenizer under its attribute's name.
            let is_read_by_transformers =
                file_name == "additional_chat_templates" || file_name.ends_with("tokenizer");
            if !path.is_dir() {
                match validate_file_name(&name) {
                    Ok(()) => drop(files.insert(name, path)),
                    Err(error) if name.ends_with(".jinja") => {
                        return Err(describe_invalid(&path, error.message));
                    }
                    Err(_) => {}
                }
            } else if is_read_by_transformers && is_valid_directory(&name) {
                directories.push(name);
            }
        }
    }
    Ok(files)
}
