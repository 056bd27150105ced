//! The old records that were last used, within a limit on their size.

use std::collections::HashMap;

use mergemesh_crdt::Record;

/// Holds the records that one write or one step of anti-entropy needs.
const MAX_GENERATION_SIZE: usize = 6 << 20;
/// A record's header and its entry in a table.
const ENTRY_OVERHEAD: usize = 96;

/// Once the current generation is full, it replaces the previous one.
#[derive(Default)]
pub(super) struct LoadedRecords {
    current: HashMap<u32, Record>,
    current_size: usize,
    previous: HashMap<u32, Record>,
}

impl LoadedRecords {
    pub fn find_record(&mut self, index: u32) -> Option<Record> {
        if let Some(record) = self.previous.remove(&index) {
            self.insert_record(index, record);
        }
        self.current.get(&index).cloned()
    }

    pub fn insert_record(&mut self, index: u32, record: Record) {
        if self.current_size > MAX_GENERATION_SIZE {
            (self.previous, self.current_size) = (std::mem::take(&mut self.current), 0);
        }
        self.current_size += record.as_bytes().len() + ENTRY_OVERHEAD;
        self.current.insert(index, record);
    }
}
