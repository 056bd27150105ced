//! Writes the weights of a model's modules into their subdirectories, for `pull` and `merge`.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use mergemesh_api::MODEL_FILE_NAME;
use mergemesh_checkpoint::list_module_files;
use mergemesh_client::replace_file;
use mergemesh_tensor::{CheckpointReader, Layout};

/// A model file with another name than `model.safetensors` is no part of a model directory.
pub fn write_module_files(model_path: &Path) -> Result<()> {
    if !model_path.ends_with(MODEL_FILE_NAME) {
        return Ok(());
    }
    for (name, content) in read_module_files(model_path)? {
        let path = model_path.with_file_name(name);
        replace_file(&path, &content, 0o666).with_context(|| format!("cannot write {path:?}"))?;
    }
    Ok(())
}

/// Returns the paths that [`write_module_files`] writes for a model with `layout`.
pub fn list_module_paths(model_path: &Path, layout: &Layout) -> Result<Vec<PathBuf>> {
    if !model_path.ends_with(MODEL_FILE_NAME) {
        return Ok(Vec::new());
    }
    Ok(list_module_files(layout)?
        .iter()
        .map(|file| model_path.with_file_name(&file.name))
        .collect())
}

/// Returns the name and the content of each module's file.
pub fn read_module_files(model_path: &Path) -> Result<Vec<(String, Vec<u8>)>> {
    let (model, mut files) = (File::open(model_path)?, Vec::new());
    for module in list_module_files(CheckpointReader::open(&[model_path])?.get_layout())? {
        let (header, ranges) = module.locate_range(0..module.size, model.metadata()?.len());
        let mut content = header.to_vec();
        for range in ranges {
            let start = content.len();
            content.resize(start + (range.end - range.start) as usize, 0);
            model.read_exact_at(&mut content[start..], range.start)?;
        }
        files.push((module.name, content));
    }
    Ok(files)
}
