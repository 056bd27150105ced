//! The one queue in which a node decodes whole payloads. It bounds how many decodings hold memory,
//! serves teams in turn, and lets the merge of a retraction go first.
//!
//! Each class of work has its own permits. Urgent work thus never waits for other decodings to end,
//! and those never starve. Within a burst, the awaited decodings end one after another.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    time::Duration,
};

use mergemesh_protocol::Core;
use mergemesh_quota::FairQueue;
use mergemesh_types::BlobFile;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot, watch},
    time::Instant,
};

use crate::threads::spawn_thread;

/// A payload up to this canonical size decodes in milliseconds, and never waits for a larger one.
const MAX_SMALL_SIZE: u64 = 16 << 20;
/// That of transfers and of a long merge. The merge of a retraction has niceness 0.
const BULK_NICENESS: i32 = 5;
/// A file that still lacks chunks cannot be held sooner at the expense of transfers or other files.
const ARRIVING_NICENESS: i32 = 10;
/// Large decodings resume this long after a retraction's merge has paused them, even if
/// retractions are merged without a pause.
const MAX_RETRACTION_DELAY: Duration = Duration::from_secs(10);

/// With fewer threads, a decoding beside a retraction's merge delays the whole fleet by seconds, so
/// awaited decodings pause too. `journal/decode-queue.md` has the figures.
const MIN_SHARED_THREAD_COUNT: usize = 4;

/// An awaited decoding waits for the running one for its own size at this rate, which is below that
/// of any decoding. Two that share the processor would both end late.
const TURN_BYTES_PER_THREAD_SECOND: f64 = 1e9;

/// On whose behalf a payload is decoded.
#[derive(Clone, Copy)]
pub(crate) struct DecodeOwner {
    pub team_id: u64,
    /// Whether a client waits for the result: this node has its request, or is its write's replica.
    pub is_awaited: bool,
}

impl DecodeOwner {
    /// Returns the owner of a file that comes from peers.
    pub fn find(core: &Core, file: BlobFile) -> Self {
        let payload_id = &file.get_payload_id();
        Self {
            team_id: core.find_team_id(payload_id),
            is_awaited: core.is_likely_replica(payload_id),
        }
    }
}

/// Describes one turn in the queue.
#[derive(Clone, Copy)]
pub(crate) struct Decoding {
    pub owner: DecodeOwner,
    /// The size of the canonical form.
    pub payload_size: u64,
    /// Whether the file has all its chunks.
    pub is_complete: bool,
}

/// Each queue is keyed by team id. A decoding uses every merge thread, and a team runs one at a time
/// in each queue, so a second permit only keeps other teams from waiting for it.
pub(crate) struct DecodeQueue {
    small: FairQueue<u64>,
    awaited: FairQueue<u64>,
    /// Its one permit belongs to the awaited decoding that should end next.
    next_awaited: Arc<Semaphore>,
    /// Each awaited decoding of a complete file holds a receiver, from when it is queued.
    awaited_files: watch::Sender<()>,
    complete: FairQueue<u64>,
    /// Their turns end whenever a file lacks a chunk, so one permit each is enough.
    awaited_arriving: FairQueue<u64>,
    arriving: FairQueue<u64>,
    /// Each running merge of a retraction holds a receiver.
    retractions: watch::Sender<()>,
    /// When paused decodings resume at the latest.
    resume_time: Mutex<Instant>,
    thread_count: usize,
}

impl DecodeQueue {
    pub fn new(thread_count: usize) -> Self {
        Self {
            small: FairQueue::new(2),
            awaited: FairQueue::new(2),
            next_awaited: Arc::new(Semaphore::new(1)),
            awaited_files: watch::Sender::new(()),
            complete: FairQueue::new(2),
            awaited_arriving: FairQueue::new(1),
            arriving: FairQueue::new(1),
            retractions: watch::Sender::new(()),
            resume_time: Mutex::new(Instant::now()),
            thread_count,
        }
    }

    /// Returns whether a decoding of an arriving file may take another step in the same turn. One file
    /// thus catches up with its chunks before the next starts.
    pub fn can_extend_turn(&self, owner: DecodeOwner) -> bool {
        owner.is_awaited && self.awaited_files.is_closed() && self.retractions.is_closed()
    }

    /// Gives a retraction's merge priority over large decodings until the result is dropped.
    pub fn prioritize_retraction(&self) -> impl Send + use<> {
        let mut resume_time = self.resume_time.lock();
        if self.retractions.is_closed() {
            *resume_time = Instant::now() + MAX_RETRACTION_DELAY;
        }
        self.retractions.subscribe()
    }

    /// Returns the permit of `decoding`, and the niceness of its threads.
    async fn wait_for_turn(&self, decoding: Decoding) -> (impl Send + use<>, i32) {
        let Decoding { owner: DecodeOwner { team_id, is_awaited }, payload_size, is_complete } =
            decoding;
        if payload_size <= MAX_SMALL_SIZE {
            return ((self.small.wait_for_permit(&team_id).await, None, None), 0);
        }
        let (queue, niceness) = match (is_awaited, is_complete) {
            (true, true) => (&self.awaited, BULK_NICENESS),
            (true, false) => (&self.awaited_arriving, BULK_NICENESS),
            (false, true) => (&self.complete, BULK_NICENESS),
            (false, false) => (&self.arriving, ARRIVING_NICENESS),
        };
        let receiver = (is_awaited && is_complete).then(|| self.awaited_files.subscribe());
        let (permit, mut next_permit) = (queue.wait_for_permit(&team_id).await, None);
        if receiver.is_some() {
            let rate = TURN_BYTES_PER_THREAD_SECOND * self.thread_count.max(1) as f64;
            let timeout = Duration::from_secs_f64(payload_size as f64 / rate);
            next_permit =
                tokio::time::timeout(timeout, self.next_awaited.clone().acquire_owned()).await.ok();
        } else if is_awaited {
            self.awaited_files.closed().await;
        }
        if !is_awaited || self.thread_count < MIN_SHARED_THREAD_COUNT {
            let resume_time = *self.resume_time.lock();
            let _ = tokio::time::timeout_at(resume_time, self.retractions.closed()).await;
        }
        ((permit, next_permit, receiver), niceness)
    }

    /// Runs `decode` on a thread of its own, in the turn of `decoding`.
    pub async fn run_decoding<T: Send + 'static>(
        &self,
        decoding: Decoding,
        decode: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (permit, niceness) = self.wait_for_turn(decoding).await;
        let (sender, receiver) = oneshot::channel();
        // The thread holds the permit, since it goes on if the caller is dropped.
        spawn_thread(&Handle::current(), "decode", niceness, move || {
            let _ = sender.send(catch_unwind(AssertUnwindSafe(decode)));
            drop(permit);
        });
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down, and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::mpsc};

    use futures::{future::join_all, poll};
    use rustix::process::getpriority_process;

    use super::*;

    fn create_decoding(team_id: u64) -> Decoding {
        let owner = DecodeOwner { team_id, is_awaited: false };
        Decoding { owner, payload_size: 1 << 30, is_complete: true }
    }

    fn create_awaited_decoding(team_id: u64) -> Decoding {
        Decoding { owner: DecodeOwner { team_id, is_awaited: true }, ..create_decoding(team_id) }
    }

    /// Queues `decodings` that block, and requires that `passing` end meanwhile.
    async fn assert_decodings_pass(decodings: &[Decoding], passing: &[Decoding]) {
        let queue = DecodeQueue::new(8);
        let (senders, receivers): (Vec<_>, Vec<_>) =
            decodings.iter().map(|_| mpsc::channel::<()>()).unzip();
        let start_blocked = |(&decoding, receiver): (_, mpsc::Receiver<()>)| {
            queue.run_decoding(decoding, move || receiver.recv().is_err())
        };
        let mut backlog = pin!(join_all(decodings.iter().zip(receivers).map(start_blocked)));
        assert!(poll!(&mut backlog).is_pending());
        for &decoding in passing {
            queue.run_decoding(decoding, || ()).await;
        }
        assert!(poll!(&mut backlog).is_pending());
        drop(senders);
        assert_eq!(backlog.await, vec![true; decodings.len()]);
    }

    #[tokio::test]
    async fn one_teams_backlog_delays_neither_another_team_nor_a_small_payload() {
        for create in [create_decoding, create_awaited_decoding] {
            let small = Decoding { payload_size: 1 << 20, ..create(1) };
            assert_decodings_pass(&[create(1); 10], &[create(2), small]).await;
        }
    }

    #[tokio::test]
    async fn an_awaited_decoding_passes_all_others_and_a_complete_file_passes_arriving_ones() {
        let complete = [1, 2, 3].map(create_decoding);
        let arriving = complete.map(|decoding| Decoding { is_complete: false, ..decoding });
        assert_decodings_pass(&[complete, arriving].concat(), &[create_awaited_decoding(1)]).await;
        assert_decodings_pass(&arriving, &complete).await;
    }

    #[tokio::test(start_paused = true)]
    async fn awaited_decodings_end_in_order_and_before_the_steps_of_arriving_files() {
        let (queue, start_time) = (DecodeQueue::new(1), Instant::now());
        let step = Decoding { is_complete: false, ..create_awaited_decoding(3) };
        let measure_end_ms = async |decoding| {
            let _permit = queue.wait_for_turn(decoding).await;
            let is_extensible = queue.can_extend_turn(step.owner);
            tokio::time::sleep(Duration::from_millis(400)).await;
            (start_time.elapsed().as_millis(), is_extensible)
        };
        let ends = join_all(
            [create_awaited_decoding(1), step, create_awaited_decoding(2)].map(&measure_end_ms),
        );
        assert_eq!(ends.await, [(400, false), (1200, true), (800, false)]);
    }

    #[tokio::test]
    async fn the_merge_of_a_retraction_pauses_background_decodings_and_outranks_awaited_ones() {
        let (queue, (sender, receiver)) = (DecodeQueue::new(8), mpsc::channel());
        let get_niceness = || getpriority_process(None).unwrap();
        let retraction = queue.prioritize_retraction();
        let mut background =
            pin!(queue.run_decoding(create_decoding(1), move || sender.send(()).is_ok()));
        assert!(poll!(&mut background).is_pending());
        let niceness = queue.run_decoding(create_awaited_decoding(1), get_niceness).await;
        assert_eq!(niceness, (get_niceness() + BULK_NICENESS).min(19));
        assert!(poll!(&mut background).is_pending() && receiver.try_recv().is_err());
        drop(retraction);
        assert!(background.await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_merge_delays_the_steps_of_a_verification_only_once() {
        for (thread_count, decoding) in [(8, create_decoding(1)), (2, create_awaited_decoding(1))] {
            let (queue, start_time) = (DecodeQueue::new(thread_count), Instant::now());
            let _retraction = queue.prioritize_retraction();
            for _ in 0..3 {
                let _overlapping_retraction = queue.prioritize_retraction();
                queue.wait_for_turn(decoding).await;
            }
            assert_eq!(start_time.elapsed(), MAX_RETRACTION_DELAY);
        }
    }
}
