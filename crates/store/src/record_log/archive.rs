//! Gives the state machine its records: the latest from memory, and the others from the log.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    fs::File,
    io,
    sync::Arc,
};

use mergemesh_crdt::{Record, RecordArchive, interrupt_read};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    frames::{Frame, get_frame_size, read_frame},
    loaded_records::LoadedRecords,
};
use crate::read_errors::read_with_retries;

/// About ten days of the records of 3,000 daily pushes, in about 20 MiB. A node needs no disk for them,
/// and writes them again if the log loses them.
const RECENT_RECORD_COUNT: usize = 65_536;
/// About 15 MiB of derived entries.
const CACHE_CAPACITY: usize = 32_768;
/// A second load in an aligned range of this many indexes loads all of it, since that suggests a scan.
const READ_AHEAD_COUNT: u32 = 64;
/// A location has a frame's offset above this many bits of its record's id. These detect a file that
/// was overwritten with another log.
const ID_BIT_COUNT: u32 = 24;

pub(super) fn create_location(offset: u64, id: &Hash) -> u64 {
    offset << ID_BIT_COUNT | id.get_prefix() >> (u64::BITS - ID_BIT_COUNT)
}

pub struct LogArchive {
    state: Mutex<State>,
    recent_count: usize,
}

struct State {
    file: Arc<File>,
    /// By record index.
    locations: Arc<Vec<u64>>,
    /// The records with the last indexes.
    recent_records: VecDeque<Record>,
    loaded_records: LoadedRecords,
    /// By index, the records whose frame is unknown.
    unlocated_records: BTreeMap<u32, Record>,
    /// The offsets of the frames that were last read or written, whose records the state machine gets next.
    pending_offsets: HashMap<Hash, u64>,
    /// The size of one frame for each record.
    total_size: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ArchiveSnapshot {
    locations: Arc<Vec<u64>>,
    total_size: u64,
}

/// The node has derived its state from a record that it cannot read. A start derives it from the
/// readable ones, and fetches the others before the node answers.
pub(super) fn exit_after_loss(error: &io::Error) -> ! {
    tracing::error!(
        %error,
        "an old record of records.log is lost or unreadable; the node exits, and its next start fetches that from its peers"
    );
    std::process::exit(1)
}

pub(super) fn describe_damage(index: u32) -> io::Error {
    io::Error::other(format!("the frame of record {index} is damaged"))
}

impl State {
    fn get_resident_record(&self, index: u32) -> Option<&Record> {
        let recent_index =
            (index as usize + self.recent_records.len()).checked_sub(self.locations.len());
        let recent = recent_index.map(|index| &self.recent_records[index]);
        recent.or_else(|| self.unlocated_records.get(&index))
    }

    fn find_in_memory(&mut self, index: u32) -> Option<Record> {
        self.get_resident_record(index).cloned().or_else(|| self.loaded_records.find_record(index))
    }
}

impl LogArchive {
    pub(super) fn new(file: File) -> Self {
        let state = State {
            file: Arc::new(file),
            locations: Arc::default(),
            recent_records: VecDeque::new(),
            loaded_records: LoadedRecords::default(),
            unlocated_records: BTreeMap::new(),
            pending_offsets: HashMap::new(),
            total_size: 0,
        };
        Self { state: Mutex::new(state), recent_count: RECENT_RECORD_COUNT }
    }

    #[cfg(test)]
    pub(super) fn with_recent_count(self, recent_count: usize) -> Self {
        Self { recent_count, ..self }
    }

    pub(super) fn get_file(&self) -> Arc<File> {
        self.state.lock().file.clone()
    }

    pub(super) fn get_count(&self) -> u32 {
        self.state.lock().locations.len() as u32
    }

    pub(super) fn get_total_size(&self) -> u64 {
        self.state.lock().total_size
    }

    pub(super) fn has_unlocated_records(&self) -> bool {
        !self.state.lock().unlocated_records.is_empty()
    }

    /// Forgets the frames of the last call, since the state machine has had or refused their records.
    pub(super) fn set_pending_frames(&self, frames: &[Frame]) {
        let offsets = frames.iter().map(|(offset, record)| (*record.get_id(), *offset)).collect();
        self.state.lock().pending_offsets = offsets;
    }

    /// Returns `None` if a record has no known frame.
    pub(super) fn create_snapshot(&self) -> Option<ArchiveSnapshot> {
        let State { locations, total_size, unlocated_records, .. } = &*self.state.lock();
        unlocated_records
            .is_empty()
            .then(|| ArchiveSnapshot { locations: locations.clone(), total_size: *total_size })
    }

    /// Returns the archive of `file` that has the snapshot's records.
    pub(super) fn from_snapshot(file: File, snapshot: ArchiveSnapshot) -> io::Result<Self> {
        let mut archive = Self::new(file);
        let state = archive.state.get_mut();
        (state.locations, state.total_size) = (snapshot.locations, snapshot.total_size);
        let indexes =
            archive.get_count().saturating_sub(archive.recent_count as u32)..archive.get_count();
        let recent_records = indexes
            .map(|index| archive.try_read_record(index)?.ok_or_else(|| describe_damage(index)))
            .collect::<io::Result<_>>()?;
        archive.state.get_mut().recent_records = recent_records;
        Ok(archive)
    }

    /// `locations` must have every record.
    pub(super) fn replace_file(&self, file: File, locations: Vec<u64>) {
        let state = &mut *self.state.lock();
        (state.file, state.locations) = (Arc::new(file), Arc::new(locations));
        state.unlocated_records.clear();
        state.pending_offsets.clear();
    }

    /// Returns `None` if the frame is damaged, and fails if it is unreadable.
    pub(super) fn try_read_record(&self, index: u32) -> io::Result<Option<Record>> {
        let state = self.state.lock();
        if let Some(record) = state.get_resident_record(index) {
            return Ok(Some(record.clone()));
        }
        let (file, location) = (state.file.clone(), state.locations[index as usize]);
        drop(state);
        let offset = location >> ID_BIT_COUNT;
        let record = read_frame(&file, offset)?
            .filter(|it| create_location(offset, it.get_id()) == location);
        Ok(record.map(|record| record.with_index(index)))
    }
}

impl RecordArchive for LogArchive {
    fn append_record(&self, record: &Record) {
        let state = &mut *self.state.lock();
        let offset = state.pending_offsets.remove(record.get_id());
        if offset.is_none() {
            state.unlocated_records.insert(state.locations.len() as u32, record.clone());
        }
        Arc::make_mut(&mut state.locations)
            .push(create_location(offset.unwrap_or(0), record.get_id()));
        state.total_size += get_frame_size(record);
        if state.recent_records.len() == self.recent_count {
            state.recent_records.pop_front();
        }
        state.recent_records.push_back(record.clone());
    }

    fn read_record(&self, index: u32) -> Record {
        let record = self.state.lock().find_in_memory(index);
        record.unwrap_or_else(|| {
            interrupt_read(index);
            read_with_retries(|| self.try_read_record(index))
                .and_then(|record| record.ok_or_else(|| describe_damage(index)))
                .unwrap_or_else(|error| exit_after_loss(&error))
        })
    }

    fn has_unloaded_records(&self) -> bool {
        let state = self.state.lock();
        state.locations.len() > state.recent_records.len()
    }

    fn load_record(&self, index: u32) -> io::Result<()> {
        let start = index - index % READ_AHEAD_COUNT;
        let range = start..self.get_count().min(start + READ_AHEAD_COUNT);
        let mut state = self.state.lock();
        if state.find_in_memory(index).is_some() {
            return Ok(());
        }
        let (loaded_indexes, unloaded_indexes): (Vec<_>, Vec<_>) =
            range.partition(|other| state.find_in_memory(*other).is_some());
        drop(state);
        let record = self.try_read_record(index)?;
        let record = record.unwrap_or_else(|| exit_after_loss(&describe_damage(index)));
        let others =
            unloaded_indexes.into_iter().filter(|it| *it != index && !loaded_indexes.is_empty());
        // The caller may not need the others, so their failures are ignored.
        let others = others.map_while(|other| Some((other, self.try_read_record(other).ok()??)));
        for (index, record) in others.chain([(index, record)]) {
            self.state.lock().loaded_records.insert_record(index, record);
        }
        Ok(())
    }

    fn get_cache_capacity(&self) -> usize {
        CACHE_CAPACITY
    }
}
