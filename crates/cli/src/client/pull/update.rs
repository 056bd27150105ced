//! Changes the output of `pull` from one whole version to another.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use mergemesh_api::{DIFFUSERS_FILE_NAME, FileEntry, MODEL_FILE_NAME, PoolAddress};
use mergemesh_checkpoint::{CONFIG_NAME, select_weights_name};
use mergemesh_client::{
    Client, DownloadedModel, FileChange, FileLock, LockedDirectory, ModelRequest, OutputLock,
    SelectedVersion, StagedFile, StagedModel, hash_file,
};
use mergemesh_types::{BlobRef, Hash};

use super::{
    card::{CARD_NAME, create_card},
    stale_files::{Inventory, find_stale_files, read_inventory, update_inventory, write_inventory},
    weights::PulledWeights,
};
use crate::{
    client::{
        lockfile::FileHashes,
        parent::read_set_digest,
        shell::is_locked_by_own_command,
        version_mark::{add_mark, create_updated_config, remove_mark},
    },
    module_files::read_module_files,
    output::print_warning,
};

pub struct PullOutput {
    pub model_path: PathBuf,
    /// Whether the output is a model directory, which also gets the pool's config files.
    pub is_directory: bool,
    /// Whether the directory gets a model card. Each request must then have `old_ids`, for the manifest.
    pub has_card: bool,
    /// The lock of an earlier [`OutputReleased`], which keeps commands from delaying the next update.
    pub held_lock: Option<OutputLock>,
    weights: PulledWeights,
}

#[derive(Debug, thiserror::Error)]
#[error("a follower's --exec command reads the output")]
struct OutputInUse;

/// The update has waited for a command and changed nothing. Its version must be selected again.
#[derive(Debug, thiserror::Error)]
#[error("the version may be outdated after the wait for a follower's --exec command")]
pub struct OutputReleased(pub Option<OutputLock>);

pub(super) fn get_sidecar_path(model_path: &Path, suffix: &str) -> PathBuf {
    const MAX_FILE_NAME_SIZE: usize = 255;
    let name = model_path.file_name().unwrap_or_default().to_string_lossy();
    let mut sidecar_name = format!(".mergemesh-{name}.{suffix}");
    if sidecar_name.len() > MAX_FILE_NAME_SIZE {
        sidecar_name = format!(".mergemesh-{}.{suffix}", Hash::hash_bytes(name.as_bytes()));
    }
    model_path.with_file_name(sidecar_name)
}

/// Returns the config among the pool's `files`, and replaces nothing in `directory`. If the config
/// there is that one with the mark of a version, it is added to `inventory`.
async fn fetch_config(
    client: &Client,
    pool: &PoolAddress,
    files: &[FileEntry],
    directory: &Path,
    inventory: &mut Inventory,
) -> Result<Option<Vec<u8>>> {
    let Some(entry) = files.iter().find(|file| file.name == CONFIG_NAME) else { return Ok(None) };
    let is_expected = |config: &Vec<u8>| Hash::hash_bytes(config) == entry.hash;
    let local_config = fs::read(directory.join(CONFIG_NAME)).unwrap_or_default();
    if let Some(config) = remove_mark(&local_config).filter(is_expected) {
        inventory.insert((entry.name.clone(), Hash::hash_bytes(&local_config)));
        return Ok(Some(config));
    } else if is_expected(&local_config) {
        return Ok(Some(local_config));
    }
    let config = client.read_pool_file(pool, CONFIG_NAME).await?;
    if is_expected(&config) {
        return Ok(Some(config));
    }
    // Unlike a read, this download continues on another node if the hash differs.
    let file = client.stage_pool_file(pool, entry, directory).await?;
    Ok(file.map(|file| fs::read(file.get_path())).transpose()?)
}

impl PullOutput {
    pub fn new(path: PathBuf) -> Self {
        let is_directory = !path.as_os_str().as_encoded_bytes().ends_with(b".safetensors");
        Self {
            model_path: if is_directory { path.join(MODEL_FILE_NAME) } else { path },
            is_directory,
            has_card: false,
            held_lock: None,
            weights: PulledWeights::default(),
        }
    }

    /// Returns the path of the weights after an update. In a directory, the config decides their name.
    pub fn find_model_path(&self) -> PathBuf {
        match self.is_directory.then(|| fs::read(self.model_path.with_file_name(CONFIG_NAME))) {
            Some(Ok(config)) => self.model_path.with_file_name(select_weights_name(&config)),
            _ => self.model_path.clone(),
        }
    }

    pub fn read_set_digest(&self) -> Option<Hash> {
        read_set_digest(&self.find_model_path())
    }

    async fn lock_file(&self) -> io::Result<FileLock> {
        FileLock::lock_file(get_sidecar_path(&self.model_path, "lock")).await
    }

    /// Keeps every follower's command from starting. Fails with [`OutputInUse`] if one runs.
    fn exclude_commands(&self) -> Result<Option<OutputLock>, OutputInUse> {
        if self.held_lock.is_some() {
            return Ok(None);
        }
        OutputLock::lock_file(&self.find_model_path(), false, || ())
            .now_or_never()
            .ok_or(OutputInUse)
    }

    /// The caller must hold no other lock of the output, since a command may wait for that.
    async fn wait_for_commands(&self) -> Result<OutputReleased> {
        let path = self.find_model_path();
        ensure!(
            !is_locked_by_own_command(&path),
            "cannot change {path:?} from the --exec command of its follower; pull to another \
             --output, or move the followed channel"
        );
        let report_wait = || {
            print_warning(&format!(
                "waiting for another follower's --exec command, which reads {path:?}"
            ))
        };
        Ok(OutputReleased(OutputLock::lock_file(&path, false, report_wait).await))
    }

    /// Keeps every pull from changing the output. Returns `None` if that is not the version `set_digest`.
    pub async fn hold_version(&self, set_digest: Hash) -> Option<OutputLock> {
        let lock = OutputLock::lock_file(&self.find_model_path(), true, || ()).await;
        lock.filter(|_| self.read_set_digest() == Some(set_digest))
    }

    /// Downloads and verifies every file that differs, runs `check`, and only then replaces any. No other
    /// pull changes the output between those two steps. It does not yield after `check`, so a cancellation
    /// cannot separate the change from the caller's next step. Fails with [`OutputReleased`] after a wait
    /// for a command.
    pub async fn update(
        &self,
        client: &Client,
        request: ModelRequest<'_>,
        check: impl AsyncFnOnce(&DownloadedModel, Option<SelectedVersion>, FileHashes) -> Result<()>,
    ) -> Result<DownloadedModel> {
        match self.replace_files(client, request, check).await {
            Err(error) if error.is::<OutputInUse>() => Err(self.wait_for_commands().await?.into()),
            result => result,
        }
    }

    async fn replace_files(
        &self,
        client: &Client,
        mut request: ModelRequest<'_>,
        check: impl AsyncFnOnce(&DownloadedModel, Option<SelectedVersion>, FileHashes) -> Result<()>,
    ) -> Result<DownloadedModel> {
        let describe_failure = || format!("cannot write {:?}", self.model_path);
        // A model file with another name is no part of a model directory.
        let model_names = [MODEL_FILE_NAME, DIFFUSERS_FILE_NAME];
        let Some(mut model_name) =
            model_names.into_iter().find(|name| self.model_path.ends_with(name))
        else {
            let StagedModel { model, version, file } =
                client.stage_model(request, &self.model_path).await?;
            // An output that stays as it is may be in a read-only directory.
            let _locks = match file {
                Some(_) => Some((
                    self.lock_file().await.with_context(describe_failure)?,
                    self.exclude_commands()?,
                )),
                None => None,
            };
            check(&model, version, FileHashes::new()).await?;
            file.map_or(Ok(()), |file| file.persist(&self.model_path))
                .with_context(describe_failure)?;
            return Ok(model);
        };
        let directory = self.model_path.parent().filter(|parent| *parent != Path::new(""));
        let directory = directory.unwrap_or(Path::new("."));
        let lock = LockedDirectory::lock(directory).await.with_context(describe_failure)?;
        let (mut pool_files, mut inventory) = (Vec::new(), Inventory::new());
        let mut config = None;
        if self.is_directory {
            pool_files =
                super::pool_files::list_pool_files(client, request.pool, directory).await?;
            inventory =
                Inventory::from_iter(pool_files.iter().map(|file| (file.name.clone(), file.hash)));
            config =
                fetch_config(client, request.pool, &pool_files, directory, &mut inventory).await?;
            model_name = config.as_deref().map_or(MODEL_FILE_NAME, select_weights_name);
            // A refusal should not wait for the download.
            request.known_file =
                self.weights.verify_file(client, request.pool, directory, model_name).await?;
            let mut expected = inventory.clone();
            expected.extend(self.has_card.then(|| (CARD_NAME.to_owned(), Hash::default())));
            find_stale_files(directory, model_name, request.known_file.is_some(), &expected)
                .await?;
        }
        let file_hashes = pool_files.iter().map(|file| (file.name.clone(), file.hash)).collect();
        let model_path = self.model_path.with_file_name(model_name);
        let StagedModel { model, version, file } = client.stage_model(request, &model_path).await?;
        let mut changes = Vec::<FileChange>::new();
        // A pull of only the weights must not leave the mark of another version beside them.
        let marked_config = match self.is_directory {
            true => config.and_then(|config| add_mark(&config, model.set_digest)),
            false => create_updated_config(&model_path, model.set_digest),
        };
        pool_files.retain(|entry| marked_config.is_none() || entry.name != CONFIG_NAME);
        for entry in &pool_files {
            let file = client.stage_pool_file(request.pool, entry, directory).await?;
            changes.extend(file.map(|file| (PathBuf::from(&entry.name), Some(file))));
        }
        let weights_path = file.as_ref().map_or(&*model_path, StagedFile::get_path);
        let marked_file = marked_config.map(|config| (CONFIG_NAME.to_owned(), config));
        let mut generated_files = Vec::from_iter(read_module_files(weights_path)?);
        generated_files.extend(marked_file);
        if let Some(version) = version.as_ref().filter(|_| self.has_card) {
            let card = create_card(client, request.pool, &version.manifest).await?;
            generated_files.push((CARD_NAME.to_owned(), card));
        }
        for (name, content) in generated_files {
            let (path, hash) = (directory.join(&name), Hash::hash_bytes(&content));
            if hash_file(&path).await.is_none_or(|file| file.hash != hash) {
                let file = StagedFile::write(&path, &content);
                let file = file.with_context(|| format!("cannot write {path:?}"))?;
                changes.push((PathBuf::from(&name), Some(file)));
            }
            inventory.insert((name, hash));
        }
        if self.is_directory {
            let old_model =
                self.weights.verify_file(client, request.pool, directory, model_name).await?;
            let stale_names =
                find_stale_files(directory, model_name, old_model.is_some(), &inventory).await?;
            inventory.insert((model_name.to_owned(), model.model_hash));
            changes.extend(stale_names.into_iter().map(|name| (name.into(), None)));
        } else {
            inventory.insert((model_name.to_owned(), model.model_hash));
            inventory = update_inventory(directory, inventory).await;
            // A card must not describe other weights.
            if file.is_some()
                && let Some(card) = hash_file(&directory.join(CARD_NAME)).await
                && inventory.remove(&(CARD_NAME.to_owned(), card.hash))
            {
                changes.push((CARD_NAME.into(), None));
            }
        }
        changes.extend(file.map(|file| (model_name.into(), Some(file))));
        let _output_lock = if changes.is_empty() { None } else { self.exclude_commands()? };
        check(&model, version, file_hashes).await?;
        // After a crash, the files of either version must count as pulled.
        write_inventory(directory, &(&read_inventory(directory) | &inventory))?;
        lock.apply_changes(changes, model_name).with_context(describe_failure)?;
        if self.is_directory {
            self.weights
                .record_file(&model_path, BlobRef { hash: model.model_hash, size: model.size });
        }
        write_inventory(directory, &inventory)?;
        Ok(model)
    }
}
