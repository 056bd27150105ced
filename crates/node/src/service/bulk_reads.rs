//! Schedules reads of many entries, so that writes and the protocol get the state's lock between them.

use mergemesh_quota::{Account, FairQueue};
use tokio::time::{Duration, Instant, sleep};

/// How many entries a read looks up before it releases the lock.
const LOOKUP_BATCH_SIZE: usize = 256;
/// The lock serializes all reads. The second one lets a short read pass another account's long one.
const MAX_RUNNING_COUNT: usize = 2;
const MIN_PAUSE: Duration = Duration::from_micros(100);

/// Each account runs one read at a time, so its other requests occupy neither the lock nor a thread.
pub(crate) struct BulkReads(FairQueue);

impl Default for BulkReads {
    fn default() -> Self {
        Self(FairQueue::new(MAX_RUNNING_COUNT))
    }
}

impl BulkReads {
    /// Calls `read_batch` for consecutive parts of `items`, until it returns `None`. A single batch
    /// does not wait for other reads.
    pub async fn read_in_batches<I>(
        &self,
        account: &Account,
        items: &[I],
        mut read_batch: impl FnMut(&[I]) -> Option<()>,
    ) {
        let is_bulk = items.len() > LOOKUP_BATCH_SIZE;
        let _permit = if is_bulk { Some(self.0.wait_for_permit(account).await) } else { None };
        for batch in items.chunks(LOOKUP_BATCH_SIZE) {
            if is_bulk {
                tokio::task::yield_now().await;
            }
            if read_batch(batch).is_none() {
                return;
            }
        }
    }

    /// Runs a `read` that needs one state throughout. The account's next read starts only after the
    /// same duration again, because the lock is not fair.
    pub async fn read_at_once<T>(&self, account: &Account, read: impl FnOnce() -> T) -> T {
        let permit = self.0.wait_for_permit(account).await;
        let start_time = Instant::now();
        let result = read();
        // The pause is a task, so that a client cannot end it by disconnecting.
        let duration = start_time.elapsed();
        // The timer would round a shorter pause up to a millisecond.
        if duration >= MIN_PAUSE {
            let pause = sleep(duration);
            tokio::spawn(async move {
                pause.await;
                drop(permit);
            });
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use parking_lot::Mutex;
    use tokio::task::JoinSet;

    use super::*;

    fn create_account(team: &str) -> Account {
        Account { team: team.into(), ..Account::default() }
    }

    #[tokio::test]
    async fn a_read_does_not_wait_for_the_backlog_of_another_team() {
        const BATCH_COUNT: usize = 10;
        let (reads, batches) = (Arc::new(BulkReads::default()), Arc::new(Mutex::new(Vec::new())));
        let mut tasks = JoinSet::new();
        for team in ["busy"; 100].into_iter().chain(["other"]) {
            let (reads, batches) = (reads.clone(), batches.clone());
            tasks.spawn(async move {
                let read_batch = |batch: &[()]| {
                    assert_eq!(batch.len(), LOOKUP_BATCH_SIZE);
                    batches.lock().push(team);
                    Some(())
                };
                let items = [(); BATCH_COUNT * LOOKUP_BATCH_SIZE];
                reads.read_in_batches(&create_account(team), &items, read_batch).await;
            });
        }
        tasks.join_all().await;
        let batches = batches.lock();
        assert_eq!(batches.len(), 101 * BATCH_COUNT);
        let last_index = batches.iter().rposition(|team| *team == "other").unwrap();
        assert!(last_index < 4 * BATCH_COUNT, "the read has ended after {last_index} batches");
    }

    #[tokio::test]
    async fn a_team_leaves_the_lock_free_between_its_long_reads() {
        const DURATION: Duration = Duration::from_millis(20);
        let (reads, account) = (BulkReads::default(), create_account("busy"));
        let read = || {
            std::thread::sleep(DURATION);
            Instant::now()
        };
        let end_time = reads.read_at_once(&account, read).await;
        assert!(reads.read_at_once(&account, Instant::now).await >= end_time + DURATION);
    }
}
