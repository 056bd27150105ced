//! Pauses the threads of a rebase during transfers and merges. At the lowest priority they still take
//! memory bandwidth and sibling hyperthreads.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use mergemesh_protocol::RebaseCause;
use mergemesh_tensor::ChunkSource;

use super::Storage;
use crate::threads::Tasks;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A task copies the state machine's decision, since a thread of low priority must not take its lock.
#[derive(Clone)]
pub(super) struct RebasePause {
    is_paused: Arc<AtomicBool>,
    tasks: Tasks,
}

impl RebasePause {
    pub fn start(storage: &Arc<Storage>, cause: RebaseCause) -> Self {
        let pause = Self { is_paused: Arc::default(), tasks: storage.tasks.clone() };
        let (flag, storage) = (Arc::downgrade(&pause.is_paused), storage.clone());
        if !cause.is_urgent() {
            pause.tasks.spawn_task(async move {
                while let Some(is_paused) = flag.upgrade() {
                    is_paused.store(storage.host.should_pause_rebase(), Relaxed);
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            });
        }
        pause
    }

    pub fn wait_until_resumed(&self) {
        while self.is_paused.load(Relaxed) && !self.tasks.is_shut_down() {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Blocks each read during a pause.
pub(super) struct PausingSource<S>(pub S, pub RebasePause);

impl<S: ChunkSource> ChunkSource for PausingSource<S> {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.1.wait_until_resumed();
        self.0.read_chunk(index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.1.wait_until_resumed();
        self.0.read_unverified(offset, target)
    }
}
