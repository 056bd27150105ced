//! Bounds the threads of work that arrives for thousands of files at once, as after a restart.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use parking_lot::Mutex;

use crate::threads::Tasks;

/// Starts blocking work in order, on at most `max_thread_count` threads. No work may wait for later
/// work of the same queue.
pub(crate) struct WorkQueue {
    tasks: Tasks,
    max_thread_count: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    pending: VecDeque<Box<dyn FnOnce() + Send>>,
    thread_count: usize,
}

fn run_pending_work(state: &Arc<Mutex<State>>) {
    let take_work = || {
        let mut state = state.lock();
        let work = state.pending.pop_front();
        state.thread_count -= usize::from(work.is_none());
        work
    };
    while let Some(work) = take_work() {
        // The panic hook has reported it, and the other work must still run.
        let _ = catch_unwind(AssertUnwindSafe(work));
    }
}

impl WorkQueue {
    pub fn new(tasks: Tasks, max_thread_count: usize) -> Self {
        Self { tasks, max_thread_count, state: Arc::default() }
    }

    /// Calls `work` with `owner` on a thread that may block.
    pub fn run_blocking<T: Send + Sync + 'static>(
        &self,
        owner: &Arc<T>,
        work: impl FnOnce(&Arc<T>) + Send + 'static,
    ) {
        let (owner, mut state) = (owner.clone(), self.state.lock());
        state.pending.push_back(Box::new(move || work(&owner)));
        if state.thread_count < self.max_thread_count {
            state.thread_count += 1;
            drop(state);
            self.tasks.run_blocking(&self.state, run_pending_work);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, sync::mpsc};

    use super::*;

    #[test]
    fn a_burst_runs_on_the_allowed_threads_despite_panics() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let queue = WorkQueue::new(Tasks::new(runtime.handle().clone()), 2);
        let (gate, (sender, receiver)) = (Arc::new(Mutex::new(())), mpsc::channel());
        let guard = gate.lock();
        for index in 0..1000 {
            let sender = sender.clone();
            queue.run_blocking(&gate, move |gate| {
                drop(gate.lock());
                sender.send(std::thread::current().id()).unwrap();
                if index < 2 {
                    std::panic::resume_unwind(Box::new(()));
                }
            });
        }
        drop((guard, sender));
        let thread_ids = Vec::from_iter(receiver);
        assert_eq!(thread_ids.len(), 1000);
        assert!(HashSet::<_>::from_iter(thread_ids).len() <= 2);
    }
}
