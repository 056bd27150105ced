//! The versions that clients asked for recently. A node that nobody reads caches nothing.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use mergemesh_types::Hash;
use parking_lot::Mutex;

use super::{Archive, ResolvedVersion, VersionDescription};
use crate::{
    blob::{OpenBlob, WeakBlob},
    threads::run_and_wait,
};

/// Of one pool.
const MAX_ENTRY_COUNT: usize = 8;
const RETENTION: Duration = Duration::from_secs(600);
/// For this long after its last use, one file is kept even if it alone exceeds the cache's size.
const GRACE_PERIOD: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct CacheEntry {
    pub description: VersionDescription,
    pub model: Option<OpenBlob>,
    /// Finds an evicted model while a download still has it open, so it is not derived again.
    open_model: WeakBlob,
    last_use: Instant,
}

impl CacheEntry {
    fn is_in_grace_period(&self) -> bool {
        self.last_use.elapsed() < GRACE_PERIOD
    }

    fn has_key(&self, pool_id: Hash, set_digest: Hash) -> bool {
        (self.description.pool_id, self.description.set_digest) == (pool_id, set_digest)
    }
}

pub(crate) struct VersionCache {
    max_size: u64,
    state: Mutex<CacheState>,
}

#[derive(Default)]
struct CacheState {
    /// The most recently used first.
    entries: VecDeque<CacheEntry>,
    /// The set digest that each pool serves. The cache needs no space for its model.
    served_digests: HashMap<Hash, Hash>,
    has_expiry_task: bool,
}

impl CacheState {
    /// Returns the models that exceed a limit of the cache, which no longer holds them.
    fn evict_models(&mut self, max_size: u64) -> Vec<OpenBlob> {
        let (mut evicted, mut total_size) = (Vec::new(), 0);
        let mut entry_counts = HashMap::<Hash, usize>::new();
        self.entries.retain_mut(|entry| {
            let VersionDescription { pool_id, set_digest, .. } = entry.description;
            let entry_count = entry_counts.entry(pool_id).or_default();
            *entry_count += 1;
            let is_expired =
                *entry_count > MAX_ENTRY_COUNT || entry.last_use.elapsed() >= RETENTION;
            let is_served = self.served_digests.get(&pool_id) == Some(&set_digest);
            let model = entry.model.as_ref().filter(|_| !is_served);
            let size = model.map_or(0, |model| model.get_blob().size);
            let fits = total_size + size <= max_size.max(total_size)
                || total_size == 0 && entry.is_in_grace_period();
            if fits && !is_expired {
                total_size += size;
            } else {
                evicted.extend(entry.model.take());
            }
            !is_expired || entry.open_model.is_open()
        });
        evicted
    }
}

impl VersionCache {
    pub fn new(max_size: u64) -> Self {
        Self { max_size, state: Mutex::default() }
    }

    pub fn get_entry(&self, pool_id: Hash, set_digest: Hash) -> Option<CacheEntry> {
        let state = self.state.lock();
        let mut entry =
            state.entries.iter().find(|entry| entry.has_key(pool_id, set_digest))?.clone();
        entry.model = entry.open_model.upgrade().filter(|model| !model.is_corrupt());
        Some(entry)
    }

    /// Finds only a version of the pool's own recipe.
    pub fn get_description(&self, pool_id: Hash, set_digest: Hash) -> Option<VersionDescription> {
        Some(self.get_entry(pool_id, set_digest)?.description)
            .filter(|version| !version.has_other_recipe)
    }

    pub fn find_model(&self, pool_id: Hash, model_hash: Hash) -> Option<ResolvedVersion> {
        let has_model = |entry: &&CacheEntry| {
            (entry.description.pool_id, entry.description.model_hash) == (pool_id, model_hash)
        };
        let state = self.state.lock();
        let entry = state.entries.iter().find(has_model)?;
        let model = entry.open_model.upgrade()?;
        Some(ResolvedVersion { description: entry.description.clone(), model })
    }

    pub(super) fn set_served_digest(&self, pool_id: Hash, set_digest: Hash) {
        self.state.lock().served_digests.insert(pool_id, set_digest);
    }

    pub fn find_digest(&self, pool_id: Hash, prefix: u64) -> Option<Hash> {
        let state = self.state.lock();
        (state.entries.iter().map(|entry| &entry.description))
            .filter(|version| !version.has_other_recipe)
            .find(|version| version.pool_id == pool_id && version.set_digest.get_prefix() == prefix)
            .map(|version| version.set_digest)
    }

    /// Blocks while it deletes files.
    pub(super) fn retain_entries(&self, filter: impl Fn(&CacheEntry) -> bool) {
        let mut state = self.state.lock();
        let evicted: VecDeque<_>;
        (state.entries, evicted) = state.entries.drain(..).partition(filter);
        drop(state);
        drop(evicted);
    }

    /// Returns the files that no longer fit.
    fn insert_entry(
        &self,
        description: VersionDescription,
        model: Option<OpenBlob>,
    ) -> Vec<OpenBlob> {
        let (state, last_use) = (&mut *self.state.lock(), Instant::now());
        let has_key =
            |entry: &CacheEntry| entry.has_key(description.pool_id, description.set_digest);
        let old =
            state.entries.iter().position(has_key).and_then(|index| state.entries.remove(index));
        let model = model.or_else(|| old.as_ref()?.open_model.upgrade());
        let open_model = model.as_ref().map(OpenBlob::downgrade).unwrap_or_default();
        state.entries.push_front(CacheEntry { description, model, open_model, last_use });
        let mut evicted = state.evict_models(self.max_size);
        evicted.extend(old.and_then(|old| old.model));
        evicted
    }

    /// Returns whether any entry is left. It blocks while it deletes files.
    fn remove_expired_entries(&self) -> bool {
        let mut state = self.state.lock();
        let evicted = state.evict_models(self.max_size);
        let has_entries = !state.entries.is_empty();
        state.has_expiry_task = has_entries;
        drop(state);
        drop(evicted);
        has_entries
    }
}

impl Archive {
    pub fn cache_version(&self, description: &VersionDescription, model: Option<&OpenBlob>) {
        let cache = self.cache.clone();
        let evicted = cache.insert_entry(description.clone(), model.cloned());
        if !evicted.is_empty() {
            self.tasks.run_blocking(&cache, move |_| drop(evicted));
        }
        if std::mem::replace(&mut cache.state.lock().has_expiry_task, true) {
            return;
        }
        self.tasks.spawn_task(async move {
            loop {
                tokio::time::sleep(EXPIRY_INTERVAL).await;
                let cache = cache.clone();
                if !run_and_wait(move || cache.remove_expired_entries()).await {
                    break;
                }
            }
        });
    }
}
