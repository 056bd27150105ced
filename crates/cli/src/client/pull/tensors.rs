//! `follow-tensors`, which keeps the tensors of the parent process at a version.
//!
//! The parent answers each [`Request`] on standard output with one line on standard input. It copies its
//! tensors to and from a shared file, so they may have any strides and be on any device.

use std::{
    collections::{BTreeSet, HashSet},
    fs::File,
    io,
    os::fd::AsRawFd,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use memmap2::MmapRaw;
use mergemesh_api::PoolAddress;
use mergemesh_client::{
    Client, DownloadedModel, MemoryModel, StagedUpdate, TensorMemory, WindowVisitor, is_transient,
};
use mergemesh_merge::create_model_layout;
use mergemesh_tensor::Layout;
use mergemesh_types::{CHUNK_SIZE, Hash};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    follower::{FollowedOutput, Follower, parse_channel, resolve_current_pool, run_until_stopped},
    list_retracted,
    progress_log::ProgressLog,
    removals::LatestVersion,
};
use crate::output::Output;

/// Both slots stay in the processor's cache.
const MAX_WINDOW_SIZE: u64 = 8 << 20;
const SLOT_COUNT: usize = 2;

#[derive(Args)]
pub struct TensorArguments {
    pool: String,
    /// latest or a channel
    #[arg(long, value_name = "NAME")]
    version: Option<String>,
    /// The version that the tensors are believed to be
    #[arg(long, value_name = "DIGEST")]
    loaded_version: Option<Hash>,
}

#[derive(Serialize)]
#[serde(tag = "request", rename_all = "snake_case")]
enum Request<'a> {
    /// `path` opens the shared file. The answer lists the groups of the indexes of tied tensors.
    Bind { path: String, window_size: u64, tensors: Vec<Value> },
    /// Copies window `write` to the tensors, and then window `read` from them. Window `n` has the bytes of
    /// the model file from `n * window_size` on, and is in slot `n % SLOT_COUNT` of the shared file.
    Copy { write: Option<usize>, read: Option<usize> },
    /// Is answered once nothing uses the tensors.
    Pause,
    /// The tensors are this version.
    Resume {
        #[serde(flatten)]
        model: &'a DownloadedModel,
        retracted: &'a BTreeSet<Hash>,
    },
}

impl Request<'_> {
    fn send(&self) -> io::Result<()> {
        Output { is_json: true }.print_result(self, Vec::new()).map_err(io::Error::other)
    }

    fn wait_for_answer(&self) -> io::Result<String> {
        self.send()?;
        read_answer()
    }
}

fn read_answer() -> io::Result<String> {
    io::stdin().lines().next().unwrap_or_else(|| Err(io::Error::other("standard input is closed")))
}

struct SharedWindows {
    slots: MmapRaw,
    window_size: u64,
    model_size: u64,
}

impl TensorMemory for SharedWindows {
    /// The parent copies the previous and the next window in one slot during a visit of the other.
    fn visit_windows(&self, is_write: bool, visit: WindowVisitor<'_>) -> io::Result<()> {
        let window_count = self.model_size.div_ceil(self.window_size) as usize;
        for step in 0..window_count + SLOT_COUNT {
            let find_window = |lag| step.checked_sub(lag).filter(|index| *index < window_count);
            let write = find_window(SLOT_COUNT).filter(|_| is_write);
            Request::Copy { write, read: find_window(0) }.send()?;
            let result = find_window(1).map_or(Ok(()), |index| {
                let offset = index as u64 * self.window_size;
                let size = self.window_size.min(self.model_size - offset) as usize;
                let slot_offset = index % SLOT_COUNT * self.window_size as usize;
                // SAFETY: the slot is within the mapping, and the pending request names only the other one.
                // Passes never overlap, since the follower awaits each.
                let window = unsafe {
                    std::slice::from_raw_parts_mut(self.slots.as_mut_ptr().add(slot_offset), size)
                };
                visit(offset, window)
            });
            read_answer()?;
            result?;
        }
        Ok(())
    }
}

fn bind_tensors(base: &Layout) -> Result<Arc<MemoryModel>> {
    let layout = create_model_layout(base, &Hash::default())?;
    let model_size = layout.get_size();
    let window_size =
        model_size.div_ceil(8).next_multiple_of(CHUNK_SIZE as u64).min(MAX_WINDOW_SIZE);
    let file = File::from(memfd_create("mergemesh", MemfdFlags::CLOEXEC)?);
    let path = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    file.set_len(SLOT_COUNT as u64 * window_size)?;
    let windows = SharedWindows { slots: MmapRaw::map_raw(&file)?, window_size, model_size };
    let tensors = Vec::from_iter(layout.get_tensors().iter().map(|tensor| {
        let (dtype, offset) = (tensor.dtype.get_name(), tensor.range.start);
        json!({"name": tensor.name, "dtype": dtype, "shape": tensor.shape, "offset": offset})
    }));
    let tensor_count = tensors.len();
    let answer = Request::Bind { path, window_size, tensors }.wait_for_answer()?;
    let tied_groups: Vec<Vec<usize>> = serde_json::from_str(&answer)?;
    ensure!(
        tied_groups.iter().flatten().all(|index| *index < tensor_count),
        "an index in the tied groups {answer} is not below the tensor count {tensor_count}"
    );
    Ok(MemoryModel::new(Box::new(windows), layout, tied_groups)?)
}

struct TensorOutput<'a> {
    client: &'a Client,
    pool: &'a PoolAddress,
    model: Arc<MemoryModel>,
    loaded_version: Option<Hash>,
    /// The contributions of the version that a follower of `latest` has written.
    ids: HashSet<Hash>,
}

impl TensorOutput<'_> {
    async fn stage_version(
        &self,
        set_digest: Hash,
        current: Option<&DownloadedModel>,
    ) -> Result<(StagedUpdate, BTreeSet<Hash>)> {
        let reference = match (current, self.loaded_version.unwrap_or(set_digest)) {
            (Some(model), _) => (model.set_digest, model.model_hash),
            (None, digest) => (digest, self.model.compute_model_hash(digest)?),
        };
        let update =
            self.client.stage_memory_update(self.pool, set_digest, &self.model, reference).await?;
        let retracted = list_retracted(self.client, self.pool, &update.model).await?;
        Ok((update, retracted))
    }

    /// It does not yield, so no signal interrupts it. The first version is written even if it is unchanged,
    /// since tensors of a wider dtype may differ in bits that the model hash does not cover.
    fn switch_version(
        &self,
        (update, retracted): (StagedUpdate, BTreeSet<Hash>),
        is_first: bool,
    ) -> Result<DownloadedModel> {
        if is_first || !update.model.unchanged {
            Request::Pause.wait_for_answer()?;
            (self.model.apply_update(&update))
                .context("the model's tensors have changed between verification and update")?;
            Request::Resume { model: &update.model, retracted: &retracted }.wait_for_answer()?;
        }
        Ok(update.model)
    }
}

impl FollowedOutput for TensorOutput<'_> {
    async fn pull_digest(
        &mut self,
        set_digest: Hash,
        current: Option<&DownloadedModel>,
        retracted: &[Hash],
        check: impl FnOnce() -> Result<()>,
    ) -> Result<DownloadedModel> {
        let (update, mut all_retracted) = self.stage_version(set_digest, current).await?;
        all_retracted.extend(retracted);
        check()?;
        self.switch_version((update, all_retracted), current.is_none())
    }

    async fn pull_latest(
        &mut self,
        current: Option<&DownloadedModel>,
        retracted: &[Hash],
        log: &mut ProgressLog,
    ) -> Result<DownloadedModel> {
        let latest = LatestVersion::fetch(self.client, self.pool).await?;
        let removals = latest.check_removals(&self.ids, log).await?;
        let model = self.pull_digest(latest.source.set_digest, current, retracted, || {
            log.add_removals(removals)
        });
        let model = model.await?;
        self.ids = latest.ids;
        Ok(model)
    }
}

async fn update_tensors(client: &Client, arguments: TensorArguments) -> Result<()> {
    let TensorArguments { pool, version, loaded_version } = arguments;
    let (channel, mut log) = (parse_channel(version)?, ProgressLog::default());
    let pool = resolve_current_pool(client, &pool, &mut log, false).await?;
    let fetch_layout = async || {
        Ok(client.fetch_base_layout(&client.get_base_reference(&pool.address).await?).await?)
    };
    let base = pool.repeat_request(is_transient, fetch_layout).await?;
    let model = bind_tensors(&base)?;
    let output =
        TensorOutput { client, pool: &pool.address, model, loaded_version, ids: HashSet::new() };
    let (mut follower, mut model) = Follower::start(client, &pool, output, channel, log).await?;
    loop {
        follower.fetch_retracted(&model).await?;
        Request::Resume { model: &model, retracted: &follower.retracted }.wait_for_answer()?;
        model = follower.wait_for_update().await?;
    }
}

pub async fn follow_tensors(client: &Client, arguments: TensorArguments) -> Result<()> {
    run_until_stopped(update_tensors(client, arguments)).await
}
