//! Pushes checkpoints and adapters with `mergemesh push`, and retracts with `retract`, as a team does.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use mergemesh_tensor::{Dtype, Layout, TensorSpec};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use procfs::process::Process;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;
use tokio::{io::AsyncReadExt, process::Command};

use crate::{
    client::{Client, ClientOptions, PreparedWrite, parse_error, parse_write_response},
    clock::get_time,
    deltas::DeltaKey,
    llama::{InputDescription, LlamaModel},
    observer::{MIN_TRANSFER_SIZE, read_cpu_milliseconds},
    product::build_command,
    record::{CommandUsage, Record, Response, WriteKind},
};

/// Generation runs ahead of the schedule, so it yields to observers and commands on the same cores.
const GENERATION_NICENESS: i32 = 5;
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The inputs of a client, and the caches of its commands.
pub(crate) struct InputStore {
    pub model: LlamaModel,
    directory: TempDir,
    cache_directory: PathBuf,
    thread_pool: rayon::ThreadPool,
    descriptions: Mutex<HashMap<DeltaKey, InputDescription>>,
}

impl InputStore {
    pub fn create(model: LlamaModel, options: &ClientOptions) -> Result<Arc<Self>> {
        let parent = options.input_directory.clone().unwrap_or_else(std::env::temp_dir);
        let directory = TempDir::with_prefix_in("mergemesh-inputs-", &parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let cache_directory =
            options.cache_directory.clone().unwrap_or_else(|| directory.path().join("caches"));
        let thread_pool = rayon::ThreadPoolBuilder::new()
            .start_handler(|_| _ = rustix::process::nice(GENERATION_NICENESS))
            .build()?;
        Ok(Arc::new(Self {
            model,
            directory,
            cache_directory,
            thread_pool,
            descriptions: Mutex::default(),
        }))
    }

    /// Returns the home and cache directory of a training run's commands, or that of all other commands.
    fn get_home_directory(&self, training_slot: Option<u32>) -> PathBuf {
        self.cache_directory
            .join(training_slot.map_or("shared".into(), |slot| format!("run-{slot}")))
    }

    /// Puts the base into each cache, which saves the commands its download.
    fn write_base(&self, training_slots: &[u32]) -> Result<()> {
        let name = format!("{}.safetensors", Hash::hash_bytes(&self.model.base));
        let create_parent = |slot| {
            let directory = self.get_home_directory(slot).join("bases");
            fs::create_dir_all(&directory).map(|()| directory.join(&name))
        };
        let path = create_parent(None)?;
        if !path.exists() {
            let mut file = File::create(&path)?;
            // Writeback would otherwise compete with a timed push.
            file.write_all(&self.model.base).and_then(|()| file.sync_all())?;
            training_slots
                .iter()
                .try_for_each(|&slot| fs::hard_link(&path, create_parent(Some(slot))?))?;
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
        let description = (self
            .thread_pool
            .install(|| self.model.generate_input(key, path.as_deref())))
        .with_context(|| format!("cannot generate {key:?} in {:?}", self.directory.path()))?;
        self.descriptions.lock().insert(key, description);
        Ok(description)
    }

    /// Returns the largest index among the generated inputs of `slot`, or 0.
    pub fn find_last_index(&self, slot: u32) -> u32 {
        let get_index = |key: &DeltaKey| match *key {
            DeltaKey::Slot(other, index) if other == slot => index,
            _ => 0,
        };
        self.descriptions.lock().keys().map(get_index).max().unwrap_or(0)
    }

    pub fn get_floor_size(&self, key: DeltaKey) -> u64 {
        self.descriptions.lock().get(&key).map_or(0, |description| description.floor_size)
    }

    pub fn remove_files(&self, key: DeltaKey) {
        // The whole directory is removed at the end in any case.
        let _ = fs::remove_dir_all(self.get_path(key));
    }
}

/// Returns the HTTP status of an error code that a write may get.
fn find_status(code: &str) -> Option<u16> {
    Some(match code {
        "pool_not_found" | "not_observed" => 404,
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
        _ => parse_write_response(
            if is_duplicate || write.kind == WriteKind::Retraction { 200 } else { 201 },
            output,
            write,
        ),
    }
}

/// Returns the standard output of `command`. `read_sent_size` reads the counter of its host's link.
async fn measure_command(
    mut command: Command,
    read_sent_size: impl Fn() -> Option<u64>,
    usage: &mut CommandUsage,
) -> io::Result<Vec<u8>> {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let (start, initial_size) = (get_time(), read_sent_size());
    let (mut child, mut output, mut has_exited) = (command.spawn()?, Vec::new(), false);
    let mut pipe = child.stdout.take().expect("the output is a pipe");
    while !has_exited {
        if let Ok(result) =
            tokio::time::timeout(UPLOAD_POLL_INTERVAL, pipe.read_buf(&mut output)).await
        {
            has_exited = result? == 0;
        }
        let previous_size = usage.sent_size.unwrap_or(0);
        usage.sent_size = read_sent_size().zip(initial_size).map(|(size, initial)| size - initial);
        if usage.sent_size >= Some(previous_size + MIN_TRANSFER_SIZE) {
            let time = get_time() - start;
            usage.upload_times.get_or_insert((time, time)).1 = time;
        }
    }
    // The process keeps its totals until it is waited for.
    usage.cpu_milliseconds =
        child.id().and_then(|pid| read_cpu_milliseconds(&Process::new(pid as i32).ok()?));
    child.wait().await.map(|_| output)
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
    fn build_write_command(
        &self,
        subcommand: &str,
        home_directory: PathBuf,
        node: usize,
        team: usize,
    ) -> Command {
        let mut command =
            self.build_pool_command(subcommand, &self.fleet.nodes[node].url, Some(team));
        command.env("MERGEMESH_CACHE_DIR", &home_directory).env("HOME", home_directory);
        command.args(["--retry-timeout", "0s"]);
        command
    }

    /// The end of the upload is not visible, so `send_time` becomes the end of the command.
    pub(crate) async fn run_write_command(
        &self,
        inputs: &InputStore,
        write: &PreparedWrite,
        node: usize,
        send_time: &AtomicI64,
    ) -> Response {
        let &PreparedWrite { kind, delta, .. } = write;
        let training_slot = self.workload.find_training_slot(delta);
        let subcommand = if kind == WriteKind::Push { "push" } else { "retract" };
        let home_directory = inputs.get_home_directory(training_slot);
        let mut command =
            self.build_write_command(subcommand, home_directory, node, self.select_team(delta));
        if kind == WriteKind::Push {
            command.arg("--checkpoint").arg(inputs.get_path(delta));
            command.args(["--weight", &self.workload.get_weight(delta).to_string()]);
            // After another team's retraction, only a run's next checkpoint needs no parent.
            if self.may_have_retraction.load(Ordering::Relaxed)
                && (training_slot.is_none() || matches!(delta, DeltaKey::Slot(_, 0)))
            {
                command.args(["--parent", "base"]);
            }
            if let DeltaKey::Slot(slot, _) = delta {
                command.args(["--slot", &format!("slot-{slot}")]);
            }
        } else {
            command.arg(write.get_contribution_id().to_string());
        }
        let host = training_slot.map(|slot| slot as usize);
        let _cores = host.map(|host| self.hosts.assign_client_command(host, command.as_std_mut()));
        let mut usage = CommandUsage {
            kind,
            delta,
            cpu_milliseconds: None,
            sent_size: None,
            payload_size: None,
            upload_times: None,
        };
        let (start, read_sent_size) = (get_time(), || self.hosts.read_client_sent_size(host?));
        let output = measure_command(command, read_sent_size, &mut usage);
        let result = tokio::time::timeout(self.get_timeout(), output).await;
        send_time.store(get_time(), Ordering::Relaxed);
        let output = result.as_ref().ok().and_then(|output| output.as_ref().ok());
        let body: Value = output.and_then(|it| serde_json::from_slice(it).ok()).unwrap_or_default();
        usage.payload_size = body["uploaded_size"].as_u64();
        self.recorder.append_at(start, Record::CommandUsage(usage));
        match result {
            Ok(Ok(output)) => {
                if let (WriteKind::Push, DeltaKey::Slot(slot, _), Ok(id)) =
                    (kind, delta, Hash::deserialize(&body["write_id"]))
                {
                    self.set_last_write(Some(slot), id);
                }
                parse_output(&output, body["duplicate"] == true, write)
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
        // The warm-up uses one more slot.
        let slots = (0..=self.workload.slot_count).filter(|_| self.workload.training.is_enabled);
        let (store, slots) = (inputs.clone(), Vec::from_iter(slots));
        tokio::task::spawn_blocking(move || store.write_base(&slots)).await??;
        let node = self.fleet.wait_for_pool(nodes).await?;
        let spec = TensorSpec { name: "absent_tensor".into(), dtype: Dtype::F32, shape: vec![1] };
        let path = inputs.directory.path().join("absent.safetensors");
        fs::write(&path, [Layout::new(vec![spec])?.get_header(), &[0; 4]].concat())?;
        let mut command =
            self.build_write_command("push", inputs.get_home_directory(None), node, 0);
        let output = command.arg("--checkpoint").arg(path).output().await?;
        let text = String::from_utf8_lossy(&output.stdout);
        ensure!(text.contains("invalid_payload"), "cannot cache the base from node {node}: {text}");
        Ok(())
    }
}
