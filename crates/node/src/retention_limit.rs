//! The limit on retained bytes, which is a share of the file system's size.
//!
//! It only grows while the node runs. Some file systems report a lower size whenever a neighbor takes
//! space, which must evict nothing.

use std::io;

use mergemesh_protocol::Event;
use parking_lot::Mutex;

use crate::{disk::Disk, events::EventSink};

pub(crate) struct RetentionLimit {
    percent: u64,
    /// What the state machine has been told last.
    max_size: Mutex<u64>,
}

fn read_max_size(disk: &Disk, percent: u64) -> io::Result<u64> {
    Ok(disk.get_space()?.1 / 100 * percent)
}

impl RetentionLimit {
    pub fn new(disk: &Disk, percent: u64) -> io::Result<Self> {
        Ok(Self { percent, max_size: Mutex::new(read_max_size(disk, percent)?) })
    }

    pub fn get_max_size(&self) -> u64 {
        *self.max_size.lock()
    }

    /// Reports an increase to `events`. It blocks.
    pub fn update_max_size(&self, disk: &Disk, events: &dyn EventSink) {
        let mut known_size = self.max_size.lock();
        if let Ok(max_size) = read_max_size(disk, self.percent)
            && max_size > *known_size
        {
            *known_size = max_size;
            events.send_event(Event::RetentionLimitChanged { max_size });
        }
    }
}
