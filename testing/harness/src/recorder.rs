//! Appends records to a history file, and reads such files.
//!
//! A file is a header followed by postcard-encoded (time, record) pairs. Each record is written
//! as it happens, so the file of a killed process is complete up to its last record.

use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;

use crate::{
    clock::{Micros, get_time},
    faults::FaultKind,
    record::Record,
};

const FILE_HEADER: &[u8] = b"mergemesh history 1\n";
pub(crate) const FILE_EXTENSION: &str = "history";

/// A shared handle to one history file.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<State>>);

struct State {
    file: File,
    path: PathBuf,
    first_error: Option<io::Error>,
}

/// Identifies a fault that [`Recorder::start_fault`] recorded.
#[must_use = "a fault lasts forever unless it is passed to end_fault"]
pub struct FaultId(u32);

/// Identifies a request that [`Recorder::start_request`] recorded, and holds its start time.
pub(crate) struct RequestId(u64, Micros);

pub fn get_hostname() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

impl Recorder {
    /// Creates `directory/ROLE-TIME-PID.history`, so that neither a restarted role nor a concurrent
    /// one has the same name.
    pub fn create(directory: &Path, role: &str, machine: &str) -> Result<Self> {
        let name = format!("{role}-{}-{}.{FILE_EXTENSION}", get_time(), std::process::id());
        let path = directory.join(name);
        let create_file = || {
            fs::create_dir_all(directory)?;
            let mut file = File::create_new(&path)?;
            file.write_all(FILE_HEADER).map(|()| file)
        };
        let file = create_file().with_context(|| format!("cannot create {}", path.display()))?;
        let recorder = Self(Arc::new(Mutex::new(State { file, path, first_error: None })));
        recorder.append(Record::Machine(machine.to_owned()));
        Ok(recorder)
    }

    pub fn append(&self, record: Record) {
        self.append_at(get_time(), record);
    }

    pub fn append_at(&self, time: Micros, record: Record) {
        let bytes = postcard::to_stdvec(&(time, record)).expect("records are serializable");
        let mut state = self.0.lock();
        if state.first_error.is_none() {
            state.first_error = state.file.write_all(&bytes).err();
        }
    }

    /// Records a request before it is sent. `record` must have an unknown outcome, and stays in the
    /// history if the request is canceled or this process is killed.
    pub(crate) fn start_request(&self, start: Micros, record: Record) -> RequestId {
        let id = rand::random();
        self.append_at(start, Record::Request(id, Box::new(record)));
        RequestId(id, start)
    }

    /// Replaces the request's record with `record`, which has its response.
    pub(crate) fn end_request(&self, RequestId(id, start): RequestId, record: Record) {
        self.append_at(start, Record::Request(id, Box::new(record)));
    }

    /// Records that a fault starts now. Call it just before the fault is applied.
    pub fn start_fault(&self, kind: FaultKind) -> FaultId {
        let id = rand::random();
        self.append(Record::FaultStart(id, kind));
        FaultId(id)
    }

    /// Records that a fault ends now. Call it just after the fault is removed.
    pub fn end_fault(&self, id: FaultId) {
        self.append(Record::FaultEnd(id.0));
    }

    /// Returns the file's path, or an error if a record could not be written.
    pub fn finish(&self) -> Result<PathBuf> {
        let state = self.0.lock();
        if let Some(error) = &state.first_error {
            bail!("the history {} is incomplete: {error}", state.path.display());
        }
        Ok(state.path.clone())
    }
}

/// Returns the records of a file. A truncated last record, as a power loss leaves, is ignored.
pub(crate) fn read_records(path: &Path) -> Result<Vec<(Micros, Record)>> {
    let bytes = fs::read(path)?;
    let mut remainder = bytes.strip_prefix(FILE_HEADER).context("the header is missing")?;
    let mut records = Vec::new();
    while !remainder.is_empty() {
        match postcard::take_from_bytes(remainder) {
            Ok((record, rest)) => {
                records.push(record);
                remainder = rest;
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => break,
            Err(error) => {
                bail!("invalid record at byte {}: {error}", bytes.len() - remainder.len())
            }
        }
    }
    Ok(records)
}
