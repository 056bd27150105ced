//! Pushes checkpoints and adapters with `mergemesh push`, as a team does.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::Write,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
};

use anyhow::{Context, Result, ensure};
use mergemesh_tensor::{Dtype, Layout, TensorSpec};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

use crate::{
    client::{Client, PreparedWrite, parse_error, parse_write_response},
    clock::get_time,
    deltas::DeltaKey,
    llama::{InputDescription, LlamaModel},
    product::build_command,
    record::Response,
};

/// The inputs of a client, in a directory that also has the command's cache.
pub(crate) struct InputStore {
    pub model: LlamaModel,
    directory: TempDir,
    descriptions: Mutex<HashMap<DeltaKey, InputDescription>>,
}

impl InputStore {
    pub fn create(model: LlamaModel) -> Result<Arc<Self>> {
        let directory = TempDir::with_prefix("mergemesh-inputs-")?;
        Ok(Arc::new(Self { model, directory, descriptions: Mutex::default() }))
    }

    fn get_cache_directory(&self) -> PathBuf {
        self.directory.path().join("cache")
    }

    /// Puts the base into the command's cache, which saves the command its download.
    fn write_base(&self) -> Result<()> {
        let directory = self.get_cache_directory().join("bases");
        if !directory.exists() {
            fs::create_dir_all(&directory)?;
            let hash = Hash::hash_bytes(&self.model.base);
            let mut file = File::create(directory.join(format!("{hash}.safetensors")))?;
            // Writeback would otherwise compete with a timed push.
            file.write_all(&self.model.base).and_then(|()| file.sync_all())?;
        }
        Ok(())
    }

    fn get_path(&self, key: DeltaKey) -> PathBuf {
        self.directory.path().join(format!("{key:?}"))
    }

    /// Generates `key`, whose files exist until [`Self::remove_files`] if `needs_files`.
    pub fn prepare_input(&self, key: DeltaKey, needs_files: bool) -> Result<InputDescription> {
        let known = self.descriptions.lock().get(&key).copied();
        if let Some(description) = known.filter(|_| !needs_files) {
            return Ok(description);
        }
        let path = needs_files.then(|| self.get_path(key));
        path.as_ref().map(fs::create_dir_all).transpose()?;
        let description = (self.model.generate_input(key, path.as_deref()))
            .with_context(|| format!("cannot generate {key:?} in {:?}", self.directory.path()))?;
        self.descriptions.lock().insert(key, description);
        Ok(description)
    }

    pub fn get_floor_size(&self, key: DeltaKey) -> u64 {
        self.descriptions.lock().get(&key).map_or(0, |description| description.floor_size)
    }

    pub fn remove_files(&self, key: DeltaKey) {
        // The whole directory is removed at the end in any case.
        let _ = fs::remove_dir_all(self.get_path(key));
    }
}

/// Returns the HTTP status of an error code that a push may get.
fn find_status(code: &str) -> Option<u16> {
    Some(match code {
        "pool_not_found" => 404,
        "request_timeout" => 408,
        "conflict" | "retracted" => 409,
        "overloaded" => 429,
        "internal" => 500,
        "refused" | "catching_up" => 503,
        "outcome_unknown" => 504,
        "disk_full" => 507,
        _ => return None,
    })
}

fn parse_output(output: &[u8], is_duplicate: bool, write: &PreparedWrite) -> Response {
    match parse_error(0, output) {
        Some(Response::Error { code, message, .. }) => match find_status(&code) {
            Some(status) => Response::Error { status, code, message },
            None if code == "unreachable" => Response::Interrupted(message),
            None => Response::Malformed(format!("{code}: {message}")),
        },
        _ => parse_write_response(if is_duplicate { 200 } else { 201 }, output, write),
    }
}

impl Client {
    /// Returns `mergemesh SUBCOMMAND POOL` for the node at `url`, with the token of `team` or of an admin.
    pub(crate) fn build_pool_command(
        &self,
        subcommand: &str,
        url: &str,
        team: Option<usize>,
    ) -> Command {
        let mut command = Command::from(build_command(&self.options.binary));
        command.env("MERGEMESH_TOKEN", self.fleet.get_token(team)).kill_on_drop(true);
        command.args([subcommand, "--json", "--url", url, &self.fleet.pool]);
        command
    }

    /// The command gets one node and no retry, so that the history has each attempt.
    fn build_push_command(&self, inputs: &InputStore, node: usize, team: usize) -> Command {
        let mut command = self.build_pool_command("push", &self.fleet.nodes[node].url, Some(team));
        command.env("MERGEMESH_CACHE_DIR", inputs.get_cache_directory());
        command.args(["--retry-timeout", "0s", "--checkpoint"]);
        command
    }

    /// The end of the upload is not visible, so `send_time` becomes the end of the command.
    pub(crate) async fn run_push_command(
        &self,
        inputs: &InputStore,
        write: &PreparedWrite,
        node: usize,
        send_time: &AtomicI64,
    ) -> Response {
        let mut command = self.build_push_command(inputs, node, self.select_team(write.delta));
        command.arg(inputs.get_path(write.delta));
        command.args(["--weight", &write.delta.get_weight().to_string()]);
        if let DeltaKey::Slot(slot, _) = write.delta {
            command.args(["--slot", &format!("slot-{slot}")]);
        }
        let result = tokio::time::timeout(self.get_timeout(), command.output()).await;
        send_time.store(get_time(), Ordering::Relaxed);
        match result {
            Ok(Ok(output)) => {
                let body: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
                if let (DeltaKey::Slot(slot, _), Ok(id)) =
                    (write.delta, Hash::deserialize(&body["write_id"]))
                {
                    self.set_last_write(Some(slot), id);
                }
                parse_output(&output.stdout, body["duplicate"] == true, write)
            }
            Ok(Err(error)) => {
                Response::Malformed(format!("cannot run {:?}: {error}", self.options.binary))
            }
            Err(_) => Response::create_canceled(),
        }
    }

    /// Caches the base for the command, which a team does once for all its pushes. It then pushes
    /// a tensor that the base lacks, which the command refuses only when it has the base.
    pub async fn cache_base(&self, nodes: &[usize]) -> Result<()> {
        let Some(inputs) = &self.inputs else { return Ok(()) };
        let store = inputs.clone();
        tokio::task::spawn_blocking(move || store.write_base()).await??;
        let node = self.fleet.wait_for_pool(nodes).await?;
        let spec = TensorSpec { name: "absent_tensor".into(), dtype: Dtype::F32, shape: vec![1] };
        let path = inputs.directory.path().join("absent.safetensors");
        fs::write(&path, [Layout::new(vec![spec])?.get_header(), &[0; 4]].concat())?;
        let output = self.build_push_command(inputs, node, 0).arg(path).output().await?;
        let text = String::from_utf8_lossy(&output.stdout);
        ensure!(text.contains("invalid_payload"), "cannot cache the base from node {node}: {text}");
        Ok(())
    }
}
