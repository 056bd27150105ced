//! Tasks and threads that wait for a condition. All waiters of one condition share its evaluation,
//! and none is woken before it holds.

use std::{collections::HashMap, hash::Hash, sync::Arc, time::Duration};

use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Signal {
    /// Whether the condition was met, once the wait has ended.
    outcome: Mutex<Option<bool>>,
    threads: Condvar,
    tasks: Notify,
}

impl Signal {
    pub fn notify_waiters(&self, is_met: bool) {
        *self.outcome.lock() = Some(is_met);
        self.threads.notify_all();
        self.tasks.notify_waiters();
    }

    pub async fn wait_for_outcome(&self) -> bool {
        let notified = self.tasks.notified();
        if self.outcome.lock().is_none() {
            notified.await;
        }
        *self.outcome.lock() == Some(true)
    }

    /// Returns false after `timeout`.
    pub fn block_for_outcome(&self, timeout: Duration) -> bool {
        let is_pending = |outcome: &mut Option<bool>| outcome.is_none();
        let mut outcome = self.outcome.lock();
        self.threads.wait_while_for(&mut outcome, is_pending, timeout);
        *outcome == Some(true)
    }
}

pub(super) struct Waiters<C>(HashMap<C, Arc<Signal>>);

impl<C> Default for Waiters<C> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<C: Eq + Hash> Waiters<C> {
    pub fn add_waiter(&mut self, condition: C) -> Arc<Signal> {
        self.0.entry(condition).or_default().clone()
    }

    /// Removes the conditions that hold or have no waiter left, and returns their signals.
    pub fn take_signals(
        &mut self,
        is_met: impl Fn(&C) -> bool,
    ) -> impl Iterator<Item = Arc<Signal>> {
        self.0
            .extract_if(move |condition, signal| {
                Arc::strong_count(signal) == 1 || is_met(condition)
            })
            .map(|(_, signal)| signal)
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, pin::pin};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn evaluates_each_condition_once_and_wakes_only_its_waiters() {
        let (mut waiters, evaluation_count) = (Waiters::default(), Cell::new(0));
        let signals = [1, 1, 2].map(|condition| waiters.add_waiter(condition));
        let mut first_wait = pin!(signals[0].wait_for_outcome());
        assert_eq!(first_wait.as_mut().now_or_never(), None);
        let is_met = |condition: &u32| {
            evaluation_count.set(evaluation_count.get() + 1);
            *condition == 1
        };
        waiters.take_signals(is_met).for_each(|signal| signal.notify_waiters(true));
        assert_eq!(evaluation_count.get(), 2);
        assert_eq!(first_wait.now_or_never(), Some(true));
        assert_eq!(signals[1].wait_for_outcome().now_or_never(), Some(true));
        assert_eq!(signals[2].wait_for_outcome().now_or_never(), None);
    }

    #[test]
    fn removes_a_condition_without_waiters() {
        let mut waiters = Waiters::default();
        drop(waiters.add_waiter(1));
        assert_eq!(waiters.take_signals(|_| false).count(), 1);
        assert!(waiters.0.is_empty());
    }

    #[test]
    fn a_thread_blocks_until_the_outcome_or_its_timeout() {
        for is_met in [true, false] {
            let signal = Signal::default();
            assert!(!signal.block_for_outcome(Duration::from_millis(1)));
            std::thread::scope(|scope| {
                let waiter = scope.spawn(|| signal.block_for_outcome(Duration::MAX));
                signal.notify_waiters(is_met);
                assert_eq!(waiter.join().unwrap(), is_met);
            });
        }
    }
}
