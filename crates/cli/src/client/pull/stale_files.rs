//! Finds the files of an output directory that are no part of the pulled version.
//!
//! Such a file has the name of one of the version's, or can change what a loader makes of the
//! directory. `pull` replaces or deletes it if it wrote that file itself, and otherwise refuses the
//! directory.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Context, Result, ensure};
use mergemesh_api::{DIFFUSERS_FILE_NAME, MODEL_FILE_NAME, is_valid_directory, validate_file_name};
use mergemesh_checkpoint::CONFIG_NAME;
use mergemesh_client::{StagedFile, hash_file};
use mergemesh_types::Hash;

/// Lists the files that pulls have written into its directory.
const INVENTORY_NAME: &str = ".mergemesh-files.json";
/// `transformers` reads every template in this subdirectory.
const TEMPLATE_DIRECTORY: &str = "additional_chat_templates";
/// The name of each `NAME_config.json` that a loader reads contains one of these.
const LOADED_CONFIG_KEYWORDS: [&str; 7] =
    ["adapter", "generation", "processor", "quant", "router", "sentence", "tokenizer"];

/// File names with the hashes of their content.
pub type Inventory = BTreeSet<(String, Hash)>;

pub fn read_inventory(directory: &Path) -> Inventory {
    let bytes = fs::read(directory.join(INVENTORY_NAME)).unwrap_or_default();
    // Without a valid inventory, no file counts as pulled, so none is deleted.
    serde_json::from_slice(&bytes).unwrap_or_default()
}

pub fn write_inventory(directory: &Path, inventory: &Inventory) -> Result<()> {
    let path = directory.join(INVENTORY_NAME);
    if *inventory == read_inventory(directory) {
        Ok(())
    } else if inventory.is_empty() {
        fs::remove_file(&path).with_context(|| format!("cannot delete {path:?}"))
    } else {
        let file = StagedFile::write(&path, &serde_json::to_vec(inventory)?);
        file.and_then(|file| file.persist(&path)).with_context(|| format!("cannot write {path:?}"))
    }
}

/// Lists the weights at `path`, which `pull` has not written, with a hash that no file has. Unlisted
/// weights with the header of a merge would count as those of an earlier release's `pull`.
pub fn record_foreign_weights(path: &Path) -> Result<()> {
    let name = [MODEL_FILE_NAME, DIFFUSERS_FILE_NAME].into_iter().find(|name| path.ends_with(name));
    let Some((name, directory)) = name.zip(path.parent()) else { return Ok(()) };
    let mut inventory = read_inventory(directory);
    inventory.insert((name.to_owned(), Hash([0; 32])));
    write_inventory(directory, &inventory)
}

/// Returns the inventory of `directory` after a pull of only the weights, which will write the files of
/// `written`. A config only gets another mark, so it counts as pulled only if it did before.
pub async fn update_inventory(directory: &Path, mut written: Inventory) -> Inventory {
    let mut inventory = read_inventory(directory);
    let config = hash_file(&directory.join(CONFIG_NAME)).await;
    if config.is_none_or(|file| !inventory.contains(&(CONFIG_NAME.to_owned(), file.hash))) {
        written.retain(|(name, _)| name != CONFIG_NAME);
    }
    inventory.retain(|(name, _)| written.iter().all(|(other, _)| other != name));
    &inventory | &written
}

/// Returns whether `transformers`, PEFT, sentence-transformers or vLLM may read the file `name`.
fn is_read_by_loaders(name: &str) -> bool {
    let (directory, file_name) = name.rsplit_once('/').unwrap_or(("", name));
    if file_name.starts_with('.') {
        false
    } else if let Some(prefix) = file_name.strip_suffix("_config.json") {
        LOADED_CONFIG_KEYWORDS.iter().any(|keyword| prefix.contains(keyword))
    } else if let Some(prefix) = file_name.strip_suffix(".jinja") {
        prefix == "chat_template" || directory == TEMPLATE_DIRECTORY
    } else {
        // vLLM loads every safetensors file of the directory.
        let is_weights = name.ends_with(".safetensors")
            || name.ends_with(".safetensors.index.json")
            || name.starts_with("adapter_model")
            || name.starts_with("pytorch_model");
        is_weights && directory.is_empty() || validate_file_name(file_name).is_ok()
    }
}

/// Returns the names of the files in `root`, and in the subdirectories that `names` have.
fn list_files<'a>(root: &Path, names: impl Iterator<Item = &'a str>) -> Result<BTreeSet<String>> {
    let parents = names.filter_map(|name| Some(name.rsplit_once('/')?.0));
    let mut files = BTreeSet::new();
    for directory in parents.chain(["", TEMPLATE_DIRECTORY]).collect::<BTreeSet<_>>() {
        let path = root.join(directory);
        if !path.is_dir() {
            continue;
        }
        for entry in fs::read_dir(&path).with_context(|| format!("cannot read {path:?}"))? {
            let name = Path::new(directory).join(entry?.file_name());
            files.extend(root.join(&name).is_file().then(|| name.to_string_lossy().into_owned()));
        }
    }
    Ok(files)
}

/// Returns the files to delete from `directory` for a version with the files of `expected`. Fails
/// if another file would be overwritten, or would change what is loaded.
pub async fn find_stale_files(
    directory: &Path,
    model_name: &str,
    is_model_pulled: bool,
    expected: &Inventory,
) -> Result<BTreeSet<String>> {
    let pulled = read_inventory(directory);
    let has_name =
        |inventory: &Inventory, name: &str| inventory.iter().any(|(other, _)| other == name);
    // An edited inventory must not lead out of the directory.
    let names =
        expected.iter().chain(&pulled).map(|(name, _)| name.as_str()).filter(|name| {
            name.rsplit_once('/').is_some_and(|(parent, _)| is_valid_directory(parent))
        });
    let (mut stale_names, mut foreign_names) = (BTreeSet::new(), Vec::new());
    for name in list_files(directory, names)? {
        let path = directory.join(&name);
        let is_expected = name == model_name || has_name(expected, &name);
        let is_pulled = if name == model_name {
            is_model_pulled
        } else {
            (is_expected || has_name(&pulled, &name))
                && hash_file(&path).await.is_some_and(|file| {
                    let entry = (name.clone(), file.hash);
                    pulled.contains(&entry) || expected.contains(&entry)
                })
        };
        if is_pulled {
            stale_names.extend((!is_expected).then_some(name));
        } else if is_expected || is_read_by_loaders(&name) {
            foreign_names.push(name);
        }
    }
    ensure!(
        foreign_names.is_empty(),
        "--output {directory:?} has files that `pull` did not write, and that it would overwrite or \
         that would change what is loaded: {}; remove them, choose another directory, or replace only \
         the weights with --output {:?}",
        foreign_names.join(", "),
        directory.join(model_name)
    );
    Ok(stale_names)
}
