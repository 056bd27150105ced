//! Keeps decoded right factors within [`MemoryShare::RIGHT_FACTORS`], including those that are being
//! loaded or read.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant},
};

use mergemesh_types::MemoryShare;
use parking_lot::Mutex;

use crate::{Container, low_rank::RightFactor};

/// A thread returns to its factor much sooner. Otherwise two threads whose factors don't both fit
/// would evict each other's at every read.
const MIN_IDLE_TIME: Duration = Duration::from_millis(10);
/// Bounds the count of entries.
const MIN_ENTRY_SIZE: usize = 4096;

/// The address of a container, and the index of a tensor.
type FactorKey = (usize, usize);

pub(super) struct FactorEntry {
    factor: OnceLock<RightFactor>,
    /// Makes the threads that need this factor load it once.
    load_lock: Mutex<()>,
    last_use_time: Mutex<Instant>,
    memory_size: usize,
    /// Keeps the address in the key from being given to another container.
    _container: Weak<Container>,
}

impl FactorEntry {
    /// Calls `read` with the factor, which the first call gets from `load`.
    pub fn read_factor(
        &self,
        load: impl FnOnce() -> io::Result<RightFactor>,
        read: impl FnOnce(&RightFactor),
    ) -> io::Result<()> {
        let factor = {
            let _guard = self.load_lock.lock();
            let loaded = self.factor.get().is_none().then(load).transpose()?;
            self.factor.get_or_init(|| loaded.expect("an empty entry has been loaded"))
        };
        read(factor);
        *self.last_use_time.lock() = Instant::now();
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct RightFactorCache {
    entries: HashMap<FactorKey, Arc<FactorEntry>>,
    memory_size: usize,
}

impl RightFactorCache {
    /// Returns `None` if a factor of `memory_size` bytes does not fit beside those in use.
    pub fn reserve_entry(
        &mut self,
        container: &Arc<Container>,
        tensor_index: usize,
        memory_size: usize,
    ) -> Option<Arc<FactorEntry>> {
        let key = (Arc::as_ptr(container).addr(), tensor_index);
        if let Some(entry) = self.entries.get(&key) {
            return Some(entry.clone());
        }
        let memory_size = memory_size.max(MIN_ENTRY_SIZE);
        let max_size = MemoryShare::RIGHT_FACTORS.get_size().checked_sub(memory_size)?;
        if self.memory_size > max_size {
            self.evict_idle_entries();
        }
        if self.memory_size > max_size {
            return None;
        }
        self.memory_size += memory_size;
        let entry = Arc::new(FactorEntry {
            factor: OnceLock::new(),
            load_lock: Mutex::default(),
            last_use_time: Mutex::new(Instant::now()),
            memory_size,
            _container: Arc::downgrade(container),
        });
        self.entries.insert(key, entry.clone());
        Some(entry)
    }

    fn evict_idle_entries(&mut self) {
        let now = Instant::now();
        self.entries.retain(|_, entry| {
            Arc::strong_count(entry) > 1 || now < *entry.last_use_time.lock() + MIN_IDLE_TIME
        });
        self.memory_size = self.entries.values().map(|entry| entry.memory_size).sum();
    }
}
