//! The one queue in which a node decodes whole payloads. It bounds how many decodings hold memory,
//! serves teams in turn, and lets the merge of a retraction go first.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    time::Duration,
};

use mergemesh_quota::FairQueue;
use tokio::{
    runtime::Handle,
    sync::{oneshot, watch},
};

use crate::threads::spawn_thread;

/// A payload up to this canonical size decodes in milliseconds, and never waits for a larger one.
const MAX_SMALL_SIZE: u64 = 16 << 20;
/// Of each size class. A decoding uses every merge thread, and a team runs one at a time, so a second
/// one only keeps other teams from waiting for it.
const MAX_RUNNING_COUNT: usize = 2;
/// That of a long merge. Large decodings thus yield to transfers and to the merge of a retraction.
const LARGE_NICENESS: i32 = 5;
/// A large decoding starts after this long even if retractions are merged without a pause.
const MAX_RETRACTION_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct DecodeQueue {
    /// Both are keyed by team id.
    small: FairQueue<u64>,
    large: FairQueue<u64>,
    /// Each running merge of a retraction holds a receiver.
    retractions: watch::Sender<()>,
}

impl Default for DecodeQueue {
    fn default() -> Self {
        let [small, large] = [MAX_RUNNING_COUNT; 2].map(FairQueue::new);
        Self { small, large, retractions: watch::Sender::new(()) }
    }
}

impl DecodeQueue {
    /// Delays the start of large decodings until the result is dropped.
    pub fn prioritize_retraction(&self) -> impl Send + use<> {
        self.retractions.subscribe()
    }

    /// Runs `decode` in the turn of `team_id`. `payload_size` is that of the canonical form.
    pub async fn run_decoding<T: Send + 'static>(
        &self,
        team_id: u64,
        payload_size: u64,
        decode: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let is_large = payload_size > MAX_SMALL_SIZE;
        let (queue, niceness) =
            if is_large { (&self.large, LARGE_NICENESS) } else { (&self.small, 0) };
        let permit = queue.wait_for_permit(&team_id).await;
        if is_large {
            let _ = tokio::time::timeout(MAX_RETRACTION_DELAY, self.retractions.closed()).await;
        }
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

    use super::*;

    const LARGE_SIZE: u64 = 1 << 30;

    #[tokio::test]
    async fn one_teams_backlog_delays_neither_another_team_nor_a_small_payload() {
        let queue = DecodeQueue::default();
        let (senders, receivers): (Vec<_>, Vec<_>) = (0..10).map(|_| mpsc::channel::<()>()).unzip();
        let start_blocked = |receiver: mpsc::Receiver<()>| {
            queue.run_decoding(1, LARGE_SIZE, move || receiver.recv().is_err())
        };
        let mut backlog = pin!(join_all(receivers.into_iter().map(start_blocked)));
        assert!(poll!(&mut backlog).is_pending());
        assert_eq!(queue.run_decoding(2, LARGE_SIZE, || "other team").await, "other team");
        assert_eq!(queue.run_decoding(1, 1 << 20, || "small").await, "small");
        drop(senders);
        assert_eq!(backlog.await, [true; 10]);
    }

    #[tokio::test]
    async fn a_large_decoding_waits_for_the_merge_of_a_retraction() {
        let (queue, (sender, receiver)) = (DecodeQueue::default(), mpsc::channel());
        let retraction = queue.prioritize_retraction();
        let mut large = pin!(queue.run_decoding(1, LARGE_SIZE, move || sender.send(()).is_ok()));
        assert!(poll!(&mut large).is_pending());
        queue.run_decoding(1, 1 << 20, || ()).await;
        assert!(poll!(&mut large).is_pending() && receiver.try_recv().is_err());
        drop(retraction);
        assert!(large.await);
    }
}
