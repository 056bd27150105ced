//! The patches between the models that this node's clients have pulled.
//!
//! For each pool, the node keeps the last `latest` that a client pulled, which is the head. When a
//! client pulls a newer one, the node encodes one patch from the head to it, and moves the head. So
//! every earlier reader has a chain of patches to the head, however many readers there are. A
//! version that nobody pulled costs nothing, and publishing does no work here.
//!
//! A patch and either of its two models give the other one. So no patch from or to a version may
//! outlast that version, apart from those of [`gone`].

mod file;
mod gone;

use std::{
    collections::{HashMap, VecDeque},
    io, mem,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use mergemesh_codec::MAX_CHAIN_LENGTH;
use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::file::PatchChain;
use self::{
    file::PatchFile,
    gone::{GRACE_PERIOD, GoneModel},
};
use super::{Archive, ResolvedVersion, TrackedVersion};
use crate::{
    blob::OpenBlob,
    threads::{run_and_wait, spawn_thread},
};

/// A pool's head and patches are deleted this long after its last pull.
const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// The head stops moving at each publication this long after the last pull.
const FOLLOWING_PERIOD: Duration = Duration::from_secs(300);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(600);
/// A request that would need a further encoding gets the whole model.
const MAX_RUNNING_ENCODINGS: usize = 8;
/// Four threads encode faster than a client writes the result to its disk.
const MAX_THREAD_COUNT: usize = 4;
/// Below the priority of merges.
const THREAD_NICENESS: i32 = 10;

/// What a client says about the model that it has.
#[derive(Clone, Copy)]
pub struct PatchReference {
    pub model_hash: Hash,
    /// A client that sends it also answers a challenge.
    pub set_digest: Option<Hash>,
    pub proof: Option<Hash>,
}

pub enum PatchOffer {
    Chain(PatchChain),
    /// The client gets a patch once it has hashed its model with `nonce`.
    Challenge {
        nonce: Hash,
    },
}

pub(crate) struct PatchRequest {
    pub pool_id: Hash,
    /// The hash of the model that the client has.
    pub reference_hash: Option<Hash>,
    /// That model, if it is pinned. One patch from it is smaller than a chain.
    pub pinned_reference: Option<ResolvedVersion>,
    /// That model, if it is in the cache and not gone.
    pub cached_reference: Option<ResolvedVersion>,
    pub target: ResolvedVersion,
    /// Whether `target` is the pool's `latest`.
    pub moves_head: bool,
}

struct PoolPatches {
    head: Option<OpenBlob>,
    /// Oldest first.
    files: VecDeque<Arc<PatchFile>>,
    /// The versions of `head` and of both models of each file, by model hash.
    versions: HashMap<Hash, Arc<TrackedVersion>>,
    /// By model hash. Only `gone_head` and the cache keep their models.
    gone_models: HashMap<Hash, Arc<GoneModel>>,
    gone_head: Option<OpenBlob>,
    /// Patches from or to gone versions, which only their running responses read, and the deadline of each.
    retired_files: Vec<(Arc<PatchFile>, Instant)>,
    /// Whether the head moves at each publication, since readers also pull from other nodes.
    follows_publications: bool,
    last_use: Instant,
}

impl PoolPatches {
    fn new() -> Self {
        Self {
            head: None,
            files: VecDeque::new(),
            versions: HashMap::new(),
            gone_models: HashMap::new(),
            gone_head: None,
            retired_files: Vec::new(),
            follows_publications: false,
            last_use: Instant::now(),
        }
    }

    fn track_version(
        &mut self,
        ResolvedVersion { description, model }: ResolvedVersion,
    ) -> OpenBlob {
        let create_version = || Arc::new(TrackedVersion::new(description));
        self.versions.entry(model.get_blob().hash).or_insert_with(create_version);
        model
    }

    fn remove_unused_versions(&mut self) {
        let head_hash = self.head.as_ref().map(|head| head.get_blob().hash);
        self.versions.retain(|hash, _| {
            head_hash == Some(*hash) || self.files.iter().any(|file| file.has_model(*hash))
        });
    }

    /// Returns the shortest chain between two models, which is empty if they are equal.
    fn find_chain(&self, reference_hash: Hash, target_hash: Hash) -> Option<Vec<Arc<PatchFile>>> {
        let (mut chains, mut index) = (vec![(reference_hash, Vec::new())], 0);
        while chains.get(index)?.0 != target_hash {
            for file in self.files.iter().filter(|file| !file.is_discarded()) {
                let is_new = chains.iter().all(|(hash, _)| *hash != file.target_hash);
                if is_new && file.reference_hash == chains[index].0 {
                    let chain = chains[index].1.iter().chain([file]).cloned().collect();
                    chains.push((file.target_hash, chain));
                }
            }
            index += 1;
        }
        Some(chains.swap_remove(index).1)
    }

    /// Removes the oldest patches until a further one keeps every chain within its limits. A chain
    /// that is larger than the model would be useless.
    fn evict_files(&mut self, model_size: u64) -> Vec<Arc<PatchFile>> {
        self.files.retain(|file| !file.is_discarded());
        let mut total_size = 0;
        let fits = |file: &&Arc<PatchFile>| {
            total_size += file.get_size();
            total_size <= model_size - model_size / 4
        };
        let kept_count =
            self.files.iter().rev().take(MAX_CHAIN_LENGTH - 1).take_while(fits).count();
        self.files.drain(..self.files.len() - kept_count).collect()
    }
}

pub(crate) struct PatchCache {
    pools: Mutex<HashMap<Hash, PoolPatches>>,
    encoding_permits: Arc<Semaphore>,
    encoding_count: AtomicU64,
    thread_count: usize,
}

impl PatchCache {
    pub fn new(thread_count: usize) -> Self {
        Self {
            pools: Mutex::default(),
            encoding_permits: Arc::new(Semaphore::new(MAX_RUNNING_ENCODINGS)),
            encoding_count: AtomicU64::new(0),
            thread_count: thread_count.min(MAX_THREAD_COUNT),
        }
    }

    /// Returns how many patches the node has begun to encode.
    pub fn count_encodings(&self) -> u64 {
        self.encoding_count.load(Ordering::Relaxed)
    }

    pub fn list_pool_ids(&self) -> Vec<Hash> {
        self.pools.lock().keys().copied().collect()
    }

    /// Returns the versions that the pool's head and patches reveal, by model hash.
    pub fn list_versions(&self, pool_id: Hash) -> HashMap<Hash, Arc<TrackedVersion>> {
        let mut pools = self.pools.lock();
        let Some(pool) = pools.get_mut(&pool_id) else { return HashMap::new() };
        pool.remove_unused_versions();
        pool.versions.clone()
    }

    /// Retires the patches from and to the gone model with `model_hash`, and starts its grace period if
    /// it is the head or `cached_model`. It blocks.
    pub fn evict_model(&self, pool_id: Hash, model_hash: Hash, cached_model: Option<OpenBlob>) {
        let mut pools = self.pools.lock();
        let Some(pool) = pools.get_mut(&pool_id) else { return };
        let head = pool.head.take_if(|head| head.get_blob().hash == model_hash);
        if let Some(model) = head.as_ref().or(cached_model.as_ref()) {
            pool.gone_models.entry(model_hash).or_insert_with(|| Arc::new(GoneModel::new(model)));
        }
        let _earlier_head = head.and_then(|head| pool.gone_head.replace(head));
        let evicted: VecDeque<_>;
        (evicted, pool.files) = pool.files.drain(..).partition(|file| file.has_model(model_hash));
        let deadline = Instant::now() + GRACE_PERIOD;
        pool.retired_files.extend(evicted.into_iter().map(|file| (file, deadline)));
        drop(pools);
    }

    /// Returns whether `remove_expired_models` may have work.
    pub fn has_gone_model(&self, pool_id: Hash) -> bool {
        let pools = self.pools.lock();
        pools
            .get(&pool_id)
            .is_some_and(|it| !it.gone_models.is_empty() || !it.retired_files.is_empty())
    }

    /// Deletes the gone models whose grace period has ended, and the patches that no reader may continue.
    /// It blocks.
    pub fn remove_expired_models(&self, pool_id: Hash) {
        let mut pools = self.pools.lock();
        let Some(pool) = pools.get_mut(&pool_id) else { return };
        let _expired = Vec::from_iter(pool.gone_models.extract_if(|_, gone| gone.has_expired()));
        let _head =
            pool.gone_head.take_if(|it| !pool.gone_models.contains_key(&it.get_blob().hash));
        let is_expired = |(file, deadline): &mut (Arc<PatchFile>, Instant)| {
            !file.has_response() || Instant::now() >= *deadline
        };
        let files = Vec::from_iter(pool.retired_files.extract_if(.., is_expired));
        drop(pools);
        files.iter().for_each(|(file, _)| file.discard());
    }

    /// Returns false if the pool's head already moves at each publication.
    pub fn start_following(&self, pool_id: Hash) -> bool {
        let mut pools = self.pools.lock();
        (pools.get_mut(&pool_id))
            .is_some_and(|it| !mem::replace(&mut it.follows_publications, true))
    }

    /// Returns whether the head still moves at each publication, which ends unless `can_continue`.
    pub fn continue_following(&self, pool_id: Hash, can_continue: bool) -> bool {
        self.pools.lock().get_mut(&pool_id).is_some_and(|pool| {
            pool.follows_publications &= can_continue && pool.last_use.elapsed() < FOLLOWING_PERIOD;
            pool.follows_publications
        })
    }

    /// Deletes the head and the patches of each pool that `is_evicted` selects by its id and the
    /// time since its last pull. It blocks.
    pub(super) fn evict_pools(&self, is_evicted: impl Fn(&Hash, Duration) -> bool) {
        let evicted: Vec<_> = self
            .pools
            .lock()
            .extract_if(|id, pool| is_evicted(id, pool.last_use.elapsed()))
            .collect();
        for (_, pool) in &evicted {
            let retired_files = pool.retired_files.iter().map(|(file, _)| file);
            pool.files.iter().chain(retired_files).for_each(|file| file.discard());
        }
    }
}

impl Archive {
    /// Returns the patches from the client's model to the target, or `None` if it must download the
    /// whole model. They may still be being encoded.
    pub fn prepare_patches(self: &Arc<Self>, request: PatchRequest) -> Option<PatchChain> {
        let PatchRequest {
            pool_id,
            reference_hash,
            pinned_reference,
            cached_reference,
            target,
            moves_head,
        } = request;
        let (mut pools, target_hash) = (self.patches.pools.lock(), target.model.get_blob().hash);
        let pool = pools.entry(pool_id).or_insert_with(PoolPatches::new);
        pool.last_use = Instant::now();
        let target = pool.track_version(target);
        let [pinned_reference, cached_reference] = [pinned_reference, cached_reference]
            .map(|reference| reference.map(|version| pool.track_version(version)));
        if moves_head {
            self.replace_head(pool, &target);
        }
        let reference_hash = reference_hash.filter(|hash| *hash != target_hash)?;
        let get_reachable_head = || {
            pool.head
                .clone()
                .filter(|head| pool.find_chain(reference_hash, head.get_blob().hash).is_some())
        };
        let start_model = match pool.find_chain(reference_hash, target_hash) {
            Some(_) => pinned_reference,
            None => pinned_reference.or(cached_reference).or_else(get_reachable_head),
        };
        if let Some(model) = start_model {
            self.start_patch(pool, model, &target);
        }
        pool.find_chain(reference_hash, target_hash).map(PatchChain::new)
    }

    /// Moves the head to the pool's `latest`, which nobody has pulled yet.
    pub fn move_head(self: &Arc<Self>, latest: ResolvedVersion) {
        if let Some(pool) = self.patches.pools.lock().get_mut(&latest.description.pool_id) {
            let model = pool.track_version(latest);
            self.replace_head(pool, &model);
        }
    }

    fn replace_head(self: &Arc<Self>, pool: &mut PoolPatches, model: &OpenBlob) {
        if let Some(old_head) = pool.head.replace(model.clone()) {
            self.start_patch(pool, old_head, model);
        }
    }

    /// Starts to encode the patch from `reference` to `target`, unless `pool` has it already.
    fn start_patch(
        self: &Arc<Self>,
        pool: &mut PoolPatches,
        reference: OpenBlob,
        target: &OpenBlob,
    ) {
        let chain = pool.find_chain(reference.get_blob().hash, target.get_blob().hash);
        if chain.is_some_and(|files| files.len() <= 1) {
            return self.release_model(reference);
        }
        let evict_files = || pool.evict_files(target.get_blob().size);
        let file = self.start_encoding(reference, target, evict_files);
        pool.files.extend(file);
    }

    /// Dropping the last reference to a model deletes its file, which blocks.
    fn release_model(self: &Arc<Self>, model: OpenBlob) {
        self.tasks.run_blocking(self, move |_| drop(model));
    }

    /// If an encoding can start, it first discards the result of `evict_files`.
    fn start_encoding(
        self: &Arc<Self>,
        reference: OpenBlob,
        target: &OpenBlob,
        evict_files: impl FnOnce() -> Vec<Arc<PatchFile>>,
    ) -> Option<Arc<PatchFile>> {
        let (reference_hash, target_hash) = (reference.get_blob().hash, target.get_blob().hash);
        // Another recipe may have a header of another size.
        let is_usable =
            !reference.is_corrupt() && reference.get_blob().size == target.get_blob().size;
        let permit = self.patches.encoding_permits.clone().try_acquire_owned().ok();
        let Some(permit) = permit.filter(|_| is_usable) else {
            self.release_model(reference);
            return None;
        };
        let (evicted, file) =
            (evict_files(), Arc::new(PatchFile::new(reference_hash, target_hash)));
        let result = Some(file.clone());
        self.patches.encoding_count.fetch_add(1, Ordering::Relaxed);
        let (archive, target) = (self.clone(), target.clone());
        spawn_thread(&self.tasks.runtime, "patch", THREAD_NICENESS, move || {
            let (start_time, thread_count) = (Instant::now(), archive.patches.thread_count);
            evicted.iter().for_each(|file| file.discard());
            let encode = || file.encode(&archive.disk, [&reference, &target], thread_count);
            // Responses wait for the patch, so even a panic must end it.
            let result = catch_unwind(AssertUnwindSafe(encode));
            match result.unwrap_or_else(|_| Err(io::Error::other("the encoder panicked"))) {
                Ok(()) => {
                    let (size, duration) = (file.get_size(), start_time.elapsed());
                    tracing::debug!(%target_hash, size, ?duration, "encoded a patch");
                }
                // The eviction may have preceded the creation of the file.
                Err(_) if file.is_discarded() => file.discard(),
                Err(error) => {
                    tracing::warn!(%error, %target_hash, "cannot encode a patch");
                    file.discard();
                }
            }
            drop(permit);
        });
        result
    }

    pub async fn expire_patches(self: Arc<Self>) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            let archive = self.clone();
            run_and_wait(move || archive.patches.evict_pools(|_, age| age >= RETENTION)).await;
        }
    }
}
