//! Where the bytes of the stored records are. The sets keep only their indexes.

use std::{
    io,
    sync::{Arc, Mutex},
};

use crate::Record;

/// An append-only list of records, which need not be in memory.
pub trait RecordArchive: Send + Sync {
    /// Appends `record`, whose [`Record::get_index`] is the count of the earlier ones.
    fn append_record(&self, record: &Record);

    /// Returns the record with this [`Record::get_index`]. It cannot fail, since no answer is right
    /// without that record: an archive that has lost it ends the process. It must call
    /// [`interrupt_read`](crate::interrupt_read) before it reads the disk.
    fn read_record(&self, index: u32) -> Record;

    /// Returns whether [`Self::read_record`] may have to read the disk.
    fn has_unloaded_records(&self) -> bool {
        false
    }

    /// Reads the record into a cache, from which [`Self::read_record`] then returns it.
    fn load_record(&self, _index: u32) -> io::Result<()> {
        Ok(())
    }

    /// Returns how many entries that are derived from old records may stay in memory.
    fn get_cache_capacity(&self) -> usize;
}

pub type SharedArchive = Arc<dyn RecordArchive>;

/// The archive of tests and of the simulation. Its small capacity makes them evict and derive entries.
#[derive(Default)]
pub struct MemoryArchive(Mutex<Vec<Record>>);

impl RecordArchive for MemoryArchive {
    fn append_record(&self, record: &Record) {
        self.0.lock().expect("no holder panics").push(record.clone());
    }

    fn read_record(&self, index: u32) -> Record {
        self.0.lock().expect("no holder panics")[index as usize].clone()
    }

    fn get_cache_capacity(&self) -> usize {
        4
    }
}
