//! A queue that serves accounts in round-robin order.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Account;

/// Each account has one entry in a FIFO queue, and its other requests wait for that entry. The
/// callers bound the number of waiters.
pub struct FairQueue<A = Account> {
    running: Arc<Semaphore>,
    entries: Mutex<HashMap<A, Weak<Semaphore>>>,
}

impl<A: Clone + Eq + Hash> FairQueue<A> {
    pub fn new(max_running_count: usize) -> Self {
        Self { running: Arc::new(Semaphore::new(max_running_count)), entries: Mutex::default() }
    }

    /// Waits until a request of `account` may run, which it may until it drops the result.
    pub async fn wait_for_permit(&self, account: &A) -> impl Send + use<A> {
        let entry = {
            let mut entries = self.entries.lock();
            entries.retain(|_, entry| entry.strong_count() > 0);
            let entry = entries.get(account).and_then(Weak::upgrade);
            let entry = entry.unwrap_or_else(|| Arc::new(Semaphore::new(1)));
            entries.insert(account.clone(), Arc::downgrade(&entry));
            entry
        };
        let entry_permit = entry.acquire_owned().await;
        (self.running.clone().acquire_owned().await, entry_permit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::create_account;

    #[tokio::test]
    async fn runs_another_teams_request_before_the_first_teams_backlog() {
        let (queue, order) = (FairQueue::new(1), Mutex::new(String::new()));
        let run_request = async |team| {
            let _permit = queue.wait_for_permit(&create_account(team)).await;
            tokio::task::yield_now().await;
            order.lock().push(team);
        };
        tokio::join!(run_request('a'), run_request('a'), run_request('a'), run_request('b'));
        assert_eq!(*order.lock(), "abaa");
    }
}
