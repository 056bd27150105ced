//! The versions that clients asked for recently. A node that nobody reads caches nothing.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use mergemesh_types::Hash;

use super::{Archive, VersionDescription};
use crate::{blob::OpenBlob, threads::run_and_wait};

const MAX_ENTRY_COUNT: usize = 8;
const RETENTION: Duration = Duration::from_secs(600);
/// For this long after its last use, an entry serves a download that has begun: even if its file
/// alone exceeds the cache's size, and even after a retraction.
const GRACE_PERIOD: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct CacheEntry {
    pub description: VersionDescription,
    pub model: Option<OpenBlob>,
    last_use: Instant,
}

impl CacheEntry {
    pub fn is_in_grace_period(&self) -> bool {
        self.last_use.elapsed() < GRACE_PERIOD
    }

    fn get_size(&self) -> u64 {
        self.model.as_ref().map_or(0, |model| model.get_blob().size)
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
    has_expiry_task: bool,
}

impl VersionCache {
    pub fn new(max_size: u64) -> Self {
        Self { max_size, state: Mutex::default() }
    }

    fn lock_entries(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_entry(&self, pool_id: Hash, set_digest: Hash) -> Option<CacheEntry> {
        let state = self.lock_entries();
        let mut entry =
            state.entries.iter().find(|entry| entry.has_key(pool_id, set_digest))?.clone();
        entry.model.take_if(|model| model.is_corrupt());
        Some(entry)
    }

    pub fn find_digest(&self, pool_id: Hash, prefix: u64) -> Option<Hash> {
        let state = self.lock_entries();
        (state.entries.iter().map(|entry| &entry.description))
            .find(|version| version.pool_id == pool_id && version.set_digest.get_prefix() == prefix)
            .map(|version| version.set_digest)
    }

    /// Blocks while it deletes files.
    pub(super) fn retain_entries(&self, filter: impl Fn(&CacheEntry) -> bool) {
        let mut state = self.lock_entries();
        let evicted: VecDeque<_>;
        (state.entries, evicted) = state.entries.drain(..).partition(filter);
        drop(state);
        drop(evicted);
    }

    /// Returns the files that no longer fit.
    fn insert_entry(&self, mut entry: CacheEntry) -> Vec<OpenBlob> {
        let VersionDescription { pool_id, set_digest, .. } = entry.description;
        let entries = &mut self.lock_entries().entries;
        let index = entries.iter().position(|other| other.has_key(pool_id, set_digest));
        let mut replaced = index.and_then(|index| entries.remove(index)?.model);
        entry.model = entry.model.or_else(|| replaced.take());
        let mut evicted = Vec::from_iter(replaced);
        entries.push_front(entry);
        evicted.extend(
            entries.drain(entries.len().min(MAX_ENTRY_COUNT)..).filter_map(|old| old.model),
        );
        let mut total_size = 0;
        for entry in entries {
            if total_size > 0 && total_size + entry.get_size() > self.max_size {
                evicted.extend(entry.model.take());
            }
            total_size += entry.get_size();
        }
        evicted
    }

    /// Returns whether any entry is left.
    fn remove_expired_entries(&self) -> bool {
        self.retain_entries(|entry| {
            entry.is_in_grace_period()
                || entry.last_use.elapsed() < RETENTION && entry.get_size() <= self.max_size
        });
        let mut state = self.lock_entries();
        state.has_expiry_task = !state.entries.is_empty();
        state.has_expiry_task
    }
}

impl Archive {
    pub fn cache_version(&self, description: &VersionDescription, model: Option<&OpenBlob>) {
        let (description, model) = (description.clone(), model.cloned());
        let cache = self.cache.clone();
        let evicted =
            cache.insert_entry(CacheEntry { description, model, last_use: Instant::now() });
        if !evicted.is_empty() {
            self.tasks.run_blocking(&cache, move |_| drop(evicted));
        }
        if std::mem::replace(&mut cache.lock_entries().has_expiry_task, true) {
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
