//! Keeps the factors of the tensors that threads are expanding.

use std::{io, sync::Arc};

use parking_lot::Mutex;

use crate::{Factors, parallel::CORE_COUNT};

/// Locked while it is loaded, so that threads which need one tensor load it once.
type Entry = Arc<Mutex<Option<Arc<Factors>>>>;

/// Holds one tensor's factors for each core, the most recently used last.
#[derive(Default)]
pub struct FactorCache(Mutex<Vec<(usize, Entry)>>);

impl FactorCache {
    pub fn get_or_load(
        &self,
        tensor_index: usize,
        load: impl FnOnce() -> io::Result<Factors>,
    ) -> io::Result<Arc<Factors>> {
        let mut entries = self.0.lock();
        let position = entries.iter().rposition(|(index, _)| *index == tensor_index);
        let entry = position.map(|position| entries.remove(position).1).unwrap_or_default();
        if entries.len() > *CORE_COUNT {
            entries.remove(0);
        }
        entries.push((tensor_index, entry.clone()));
        drop(entries);
        match &mut *entry.lock() {
            Some(factors) => Ok(factors.clone()),
            empty => Ok(empty.insert(Arc::new(load()?)).clone()),
        }
    }
}
