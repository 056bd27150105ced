//! The stripes that this node has computed recently.
//!
//! Every member of the cell asks for the same ones. In a burst they are also the references of the
//! next version's patches, for members that published a set which this node skipped.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use mergemesh_protocol::StripePatch;
use mergemesh_types::Hash;
use parking_lot::Mutex;

/// Longer than the slowest member lags. For the served version's stripes, it starts with the next job.
pub(super) const STRIPE_LIFETIME: Duration = Duration::from_secs(30);

pub(super) struct ComputedStripe {
    pub set_digest: Hash,
    pub stripe_index: u32,
    pub hash: Hash,
    pub chunks: Vec<Vec<u8>>,
    pub chunk_hashes: Vec<Hash>,
    /// By the set digest of their reference, which is `None` for the base.
    pub patches: Mutex<HashMap<Option<Hash>, Arc<StripePatch>>>,
}

impl ComputedStripe {
    fn compute_memory_size(&self) -> u64 {
        let patch_size: u64 = self.patches.lock().values().map(|patch| patch.compute_size()).sum();
        patch_size + self.chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>()
    }
}

struct Entry {
    pool_id: Hash,
    /// It is `None` while the stripe belongs to the served version.
    time: Option<Instant>,
    stripe: Arc<ComputedStripe>,
    /// Of the stripe and its patches. Visiting every cached chunk would delay each next stripe.
    size: u64,
}

impl Entry {
    fn is_expired(&self) -> bool {
        self.time.is_some_and(|time| time.elapsed() >= STRIPE_LIFETIME)
    }

    fn into_buffers(self) -> Vec<Vec<u8>> {
        Arc::into_inner(self.stripe).map(|stripe| stripe.chunks).unwrap_or_default()
    }
}

/// It evicts the oldest stripe, since versions are superseded in order.
pub(in crate::merger) struct StripeCache {
    max_size: u64,
    entries: Mutex<VecDeque<Entry>>,
    /// The buffers of evicted stripes. New ones would be mapped and cleared page by page.
    spare_chunks: Mutex<Vec<Vec<u8>>>,
}

impl StripeCache {
    pub fn new(max_size: u64) -> Self {
        Self { max_size, entries: Mutex::default(), spare_chunks: Mutex::default() }
    }

    pub(super) fn get_stripe(&self, set_digest: &Hash, index: u32) -> Option<Arc<ComputedStripe>> {
        self.find_stripe(set_digest, [index].into_iter())
    }

    /// Returns the first cached stripe among `indexes`.
    pub(super) fn find_stripe(
        &self,
        set_digest: &Hash,
        mut indexes: impl Iterator<Item = u32>,
    ) -> Option<Arc<ComputedStripe>> {
        let entries = self.entries.lock();
        let stripes = entries.iter().rev().map(|entry| &entry.stripe);
        let stripes = Vec::from_iter(stripes.filter(|stripe| stripe.set_digest == *set_digest));
        indexes
            .find_map(|index| stripes.iter().find(|it| it.stripe_index == index).copied().cloned())
    }

    /// Returns `count` buffers for the chunks of a stripe.
    pub(super) fn take_buffers(&self, count: usize) -> Vec<Vec<u8>> {
        let mut spare_chunks = self.spare_chunks.lock();
        let kept_count = spare_chunks.len().saturating_sub(count);
        let mut buffers = spare_chunks.split_off(kept_count);
        buffers.resize_with(count, Vec::new);
        buffers
    }

    pub(super) fn insert_stripe(&self, pool_id: Hash, stripe: Arc<ComputedStripe>) {
        let (time, size) = (Some(Instant::now()), stripe.compute_memory_size());
        self.entries.lock().push_back(Entry { pool_id, time, stripe, size });
        self.evict_excess();
    }

    /// Returns the stripe's patch from the model with `reference_digest`, which becomes `patch`
    /// unless there is one.
    pub(super) fn insert_patch(
        &self,
        stripe: &ComputedStripe,
        reference_digest: Option<Hash>,
        patch: StripePatch,
    ) -> Arc<StripePatch> {
        let patch =
            stripe.patches.lock().entry(reference_digest).or_insert(Arc::new(patch)).clone();
        if let Some(entry) =
            self.entries.lock().iter_mut().rfind(|it| std::ptr::eq(&*it.stripe, stripe))
        {
            entry.size = stripe.compute_memory_size();
        }
        self.evict_excess();
        patch
    }

    /// The newest stripe stays even if it exceeds the limit, since other members ask for it next.
    fn evict_excess(&self) {
        let mut entries = self.entries.lock();
        let mut size: u64 = entries.iter().map(|entry| entry.size).sum();
        while size > self.max_size
            && entries.len() > 1
            && let Some(oldest) = entries.pop_front()
        {
            size -= oldest.size;
            *self.spare_chunks.lock() = oldest.into_buffers();
        }
    }

    /// Keeps the stripes of the pool's served version, the reference of a member that skips the next.
    pub(super) fn evict_expired_stripes(&self, pool_id: &Hash, served_digest: Option<&Hash>) {
        let mut entries = self.entries.lock();
        for entry in entries.iter_mut().filter(|entry| entry.pool_id == *pool_id) {
            let is_served = served_digest == Some(&entry.stripe.set_digest);
            entry.time = (!is_served).then(|| entry.time.unwrap_or_else(Instant::now));
        }
        let (expired, kept): (VecDeque<_>, _) = entries.drain(..).partition(Entry::is_expired);
        *entries = kept;
        self.spare_chunks.lock().extend(expired.into_iter().flat_map(Entry::into_buffers));
    }

    pub(super) fn drop_spare_buffers(&self) {
        *self.spare_chunks.lock() = Vec::new();
    }

    pub fn evict_pool(&self, pool_id: &Hash) {
        self.entries.lock().retain(|entry| entry.pool_id != *pool_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_evicts_older_stripes_with_their_patches() {
        let (cache, digest) = (StripeCache::new(250), Hash::default());
        let add_stripe = |stripe_index| {
            let (chunks, patches) = (vec![vec![0; 50]], Mutex::default());
            let stripe = ComputedStripe {
                set_digest: digest,
                stripe_index,
                hash: digest,
                chunks,
                chunk_hashes: Vec::new(),
                patches,
            };
            let stripe = Arc::new(stripe);
            cache.insert_stripe(digest, stripe.clone());
            let patch = StripePatch { chunks: vec![vec![0; 100].into()], ..StripePatch::default() };
            Arc::downgrade(&cache.insert_patch(&stripe, None, patch))
        };
        let patches = [0, 1].map(add_stripe);
        assert_eq!(patches.map(|patch| patch.upgrade().is_some()), [false, true]);
    }
}
