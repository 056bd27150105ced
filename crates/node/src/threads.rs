//! Starts tasks, and threads at the intended priority. A thread inherits the niceness of its
//! creator, and an unprivileged process cannot lower that again.

use std::{
    cell::RefCell,
    io,
    sync::{Arc, mpsc},
};

use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::Handle;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

type Wakeup = Box<dyn FnOnce()>;

thread_local! {
    /// It is `Some` while the thread has a [`DeferredWakeups`].
    static WAKEUPS: RefCell<Option<Vec<Wakeup>>> = const { RefCell::new(None) };
}

/// Defers this thread's calls of [`run_wakeup`] until it is dropped. A thread that wakes another is
/// often preempted by it, and starting blocking work takes the lock of the runtime's thread pool.
/// On a busy machine, either would prolong the hold of a lock that every other thread needs.
pub(crate) struct DeferredWakeups {
    /// Those of an enclosing deferral.
    outer: Option<Vec<Wakeup>>,
}

impl DeferredWakeups {
    pub fn start() -> Self {
        Self { outer: WAKEUPS.replace(Some(Vec::new())) }
    }
}

impl Drop for DeferredWakeups {
    fn drop(&mut self) {
        WAKEUPS.replace(self.outer.take()).into_iter().flatten().for_each(run_wakeup);
    }
}

/// Calls `wake`, now or at the end of this thread's [`DeferredWakeups`]. The wakeups of different
/// threads may thus run in any order.
pub(crate) fn run_wakeup(wake: impl FnOnce() + 'static) {
    if WAKEUPS.with_borrow(Option::is_none) {
        return wake();
    }
    WAKEUPS.with_borrow_mut(|wakeups| wakeups.get_or_insert_default().push(Box::new(wake)));
}

/// On Linux the process id names the main thread, and `None` only the calling one.
fn get_process_niceness() -> i32 {
    getpriority_process(Some(getpid())).unwrap_or(0)
}

/// Runs `start`, which may create threads, on `runtime` if the calling thread has a low priority.
fn start_at_normal_priority(runtime: &Handle, start: impl FnOnce(&Handle) + Send + 'static) {
    let runtime = runtime.clone();
    run_wakeup(move || {
        if getpriority_process(None).is_ok_and(|niceness| niceness > get_process_niceness()) {
            runtime.spawn(async { start(&Handle::current()) });
        } else {
            start(&runtime);
        }
    });
}

fn spawn_blocking(runtime: &Handle, work: impl FnOnce() + Send + 'static) {
    start_at_normal_priority(runtime, |runtime| drop(runtime.spawn_blocking(work)));
}

/// Runs `work` on a thread of its own, so that an idle node has none. `niceness` is relative to the
/// process, and the threads that `work` starts inherit it.
pub(crate) fn spawn_thread(
    runtime: &Handle,
    name: &'static str,
    niceness: i32,
    work: impl FnOnce() + Send + 'static,
) {
    start_at_normal_priority(runtime, move |runtime| {
        let (sender, receiver) = mpsc::channel();
        let run_work = move || {
            let _ = setpriority_process(None, get_process_niceness() + niceness);
            receiver.recv().into_iter().for_each(|work: Box<dyn FnOnce() + Send>| work());
        };
        let _ = std::thread::Builder::new().name(name.to_owned()).spawn(run_work);
        // If the thread could not be created, the runtime queues the work for one of its own.
        if let Err(mpsc::SendError(work)) = sender.send(Box::new(work)) {
            runtime.spawn_blocking(work);
        }
    });
}

/// Runs `work` at `niceness`, relative to the process, and waits for it. The caller keeps its own
/// priority, at which it can take contended locks.
pub(crate) fn run_at_niceness<T: Send>(
    name: &str,
    niceness: i32,
    work: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    let run_work = move || {
        let _ = setpriority_process(None, get_process_niceness() + niceness);
        work()
    };
    std::thread::scope(|scope| {
        let thread =
            std::thread::Builder::new().name(name.to_owned()).spawn_scoped(scope, run_work)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Runs blocking work off the runtime's threads, and returns its result.
pub(crate) async fn run_and_wait<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Starts the background work of one node.
#[derive(Clone)]
pub(crate) struct Tasks {
    pub runtime: Handle,
    tracker: TaskTracker,
    shutdown: CancellationToken,
}

impl Tasks {
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, tracker: TaskTracker::new(), shutdown: CancellationToken::new() }
    }

    /// Spawns a task that ends at shutdown.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&self.runtime, task);
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        self.tracker.spawn_on(self.shutdown.clone().run_until_cancelled_owned(task), runtime);
    }

    /// Calls `work` with `owner` on a thread that may block.
    pub fn run_blocking<T: Send + Sync + 'static>(
        &self,
        owner: &Arc<T>,
        work: impl FnOnce(&Arc<T>) + Send + 'static,
    ) {
        let owner = owner.clone();
        spawn_blocking(&self.runtime, move || work(&owner));
    }

    pub async fn run_until_shutdown<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        self.shutdown.run_until_cancelled(future).await
    }

    pub fn is_shut_down(&self) -> bool {
        self.shutdown.is_cancelled()
    }

    /// Cancels the spawned tasks, and waits for their end.
    pub async fn shut_down(&self) {
        self.shutdown.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wakeups_run_in_order_at_the_end_of_the_outermost_deferral() {
        let (sender, receiver) = mpsc::channel();
        let send_number = |number: u32| {
            let sender = sender.clone();
            run_wakeup(move || sender.send(number).unwrap());
        };
        let outer = DeferredWakeups::start();
        send_number(1);
        let inner = DeferredWakeups::start();
        send_number(2);
        drop(inner);
        assert_eq!(receiver.try_iter().count(), 0);
        drop(outer);
        send_number(3);
        assert_eq!(Vec::from_iter(receiver.try_iter()), [1, 2, 3]);
    }

    #[test]
    fn blocking_work_does_not_inherit_a_low_priority() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (handle, (sender, receiver)) = (runtime.handle().clone(), mpsc::channel());
        spawn_thread(runtime.handle(), "low", 5, move || {
            spawn_blocking(&handle, move || sender.send(getpriority_process(None)).unwrap());
        });
        assert_eq!(receiver.recv().unwrap(), Ok(get_process_niceness()));
    }
}
