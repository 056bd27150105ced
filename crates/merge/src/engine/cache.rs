//! The indexes of recently used deltas. With one, subtracting or rereading a delta needs no scan.

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_types::Hash;

use super::index::PayloadIndex;

struct Entry {
    index: Arc<PayloadIndex>,
    size: usize,
    last_use: u64,
}

#[derive(Default)]
pub(super) struct IndexCache {
    entries: BTreeMap<Hash, Entry>,
    size: usize,
    use_count: u64,
}

impl IndexCache {
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_index(&mut self, payload_hash: &Hash) -> Option<Arc<PayloadIndex>> {
        let entry = self.entries.get_mut(payload_hash)?;
        self.use_count += 1;
        entry.last_use = self.use_count;
        Some(entry.index.clone())
    }

    pub fn insert_index(&mut self, payload_hash: Hash, index: Arc<PayloadIndex>) {
        let size = index.compute_memory_size();
        self.use_count += 1;
        let replaced =
            self.entries.insert(payload_hash, Entry { index, size, last_use: self.use_count });
        self.size = self.size + size - replaced.map_or(0, |entry| entry.size);
    }

    /// If the entries that no merge holds exceed `size_limit`, evicts the least recently used.
    pub fn evict_unused(&mut self, size_limit: usize) {
        if self.size <= size_limit {
            return;
        }
        let unused = self.entries.iter().filter(|(_, entry)| Arc::strong_count(&entry.index) == 1);
        let mut unused: Vec<_> =
            unused.map(|(hash, entry)| (entry.last_use, *hash, entry.size)).collect();
        unused.sort_unstable();
        // Evicting more than necessary amortizes the sort.
        for (_, hash, size) in unused {
            if self.size <= size_limit / 4 * 3 {
                break;
            }
            self.entries.remove(&hash);
            self.size -= size;
        }
    }
}
