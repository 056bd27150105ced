//! Changes the output of `pull` from one whole version to another.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use mergemesh_api::{FileEntry, MODEL_FILE_NAME, Manifest, PoolAddress};
use mergemesh_checkpoint::{CONFIG_NAME, select_weights_name};
use mergemesh_client::{
    Client, DownloadedModel, FileChange, LockedDirectory, ModelRequest, StagedFile, StagedModel,
    hash_file,
};
use mergemesh_types::Hash;

use super::stale_files::{Inventory, find_stale_files, read_inventory, write_inventory};
use crate::module_files::read_module_files;

pub struct PullOutput {
    model_path: PathBuf,
    /// Whether the output is a model directory, which also gets the pool's config files.
    pub is_directory: bool,
}

/// Returns the name of the weights beside the pool's `files`, and changes nothing in `directory`.
async fn fetch_model_name(
    client: &Client,
    pool: &PoolAddress,
    files: &[FileEntry],
    directory: &Path,
) -> Result<&'static str> {
    let Some(entry) = files.iter().find(|file| file.name == CONFIG_NAME) else {
        return Ok(MODEL_FILE_NAME);
    };
    let mut config = fs::read(directory.join(CONFIG_NAME)).unwrap_or_default();
    if Hash::hash_bytes(&config) != entry.hash {
        config = client.read_pool_file(pool, CONFIG_NAME).await?;
    }
    Ok(select_weights_name(&config))
}

impl PullOutput {
    pub fn new(path: PathBuf) -> Self {
        let is_directory = !path.as_os_str().as_encoded_bytes().ends_with(b".safetensors");
        Self {
            model_path: if is_directory { path.join(MODEL_FILE_NAME) } else { path },
            is_directory,
        }
    }

    /// Returns the path of the weights after an update. In a directory, the config decides their name.
    pub fn find_model_path(&self) -> PathBuf {
        match self.is_directory.then(|| fs::read(self.model_path.with_file_name(CONFIG_NAME))) {
            Some(Ok(config)) => self.model_path.with_file_name(select_weights_name(&config)),
            _ => self.model_path.clone(),
        }
    }

    /// Downloads and verifies every file that differs, runs `check`, and only then replaces any. It
    /// does not yield after `check`, so a cancellation cannot separate the change from the caller's next step.
    pub async fn update<T>(
        &self,
        client: &Client,
        request: ModelRequest<'_>,
        check: impl AsyncFnOnce(&DownloadedModel, Option<Manifest>) -> Result<T>,
    ) -> Result<(DownloadedModel, T)> {
        let describe_failure = || format!("cannot write {:?}", self.model_path);
        // A model file with another name is no part of a model directory.
        if !self.model_path.ends_with(MODEL_FILE_NAME) {
            let StagedModel { model, manifest, file } =
                client.stage_model(request, &self.model_path).await?;
            let value = check(&model, manifest).await?;
            file.map_or(Ok(()), |file| file.persist(&self.model_path))
                .with_context(describe_failure)?;
            return Ok((model, value));
        }
        let directory = self.model_path.parent().filter(|parent| *parent != Path::new(""));
        let directory = directory.unwrap_or(Path::new("."));
        let lock = LockedDirectory::lock(directory).await.with_context(describe_failure)?;
        let (mut pool_files, mut inventory) = Default::default();
        let mut model_name = MODEL_FILE_NAME;
        if self.is_directory {
            pool_files = client.list_files(request.pool).await?;
            inventory =
                Inventory::from_iter(pool_files.iter().map(|file| (file.name.clone(), file.hash)));
            model_name = fetch_model_name(client, request.pool, &pool_files, directory).await?;
            // A refusal should not wait for the download.
            find_stale_files(directory, model_name, &inventory).await?;
        }
        let model_path = self.model_path.with_file_name(model_name);
        let StagedModel { model, manifest, file } =
            client.stage_model(request, &model_path).await?;
        let mut changes = Vec::<FileChange>::new();
        for entry in &pool_files {
            let file = client.stage_pool_file(request.pool, entry, directory).await?;
            changes.extend(file.map(|file| (PathBuf::from(&entry.name), Some(file))));
        }
        let weights_path = file.as_ref().map_or(&*model_path, StagedFile::get_path);
        for (name, content) in read_module_files(weights_path)? {
            let (path, hash) = (directory.join(&name), Hash::hash_bytes(&content));
            if hash_file(&path).await.is_none_or(|file| file.hash != hash) {
                let file = StagedFile::write(&path, &content);
                let file = file.with_context(|| format!("cannot write {path:?}"))?;
                changes.push((PathBuf::from(&name), Some(file)));
            }
            inventory.insert((name, hash));
        }
        if self.is_directory {
            let stale_names = find_stale_files(directory, model_name, &inventory).await?;
            changes.extend(stale_names.into_iter().map(|name| (name.into(), None)));
        }
        changes.extend(file.map(|file| (model_name.into(), Some(file))));
        let value = check(&model, manifest).await?;
        if self.is_directory {
            // After a crash, the files of either version must count as pulled.
            write_inventory(directory, &(&read_inventory(directory) | &inventory))?;
        }
        lock.apply_changes(changes, model_name).with_context(describe_failure)?;
        if self.is_directory {
            write_inventory(directory, &inventory)?;
        }
        Ok((model, value))
    }
}
