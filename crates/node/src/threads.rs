//! Starts threads at the intended priority. A thread inherits the niceness of its creator, and an
//! unprivileged process cannot lower that again.

use std::sync::mpsc;

use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::Handle;

/// On Linux the process id names the main thread, and `None` only the calling one.
fn get_process_niceness() -> i32 {
    getpriority_process(Some(getpid())).unwrap_or(0)
}

/// Runs `start`, which may create threads, on `runtime` if the calling thread has a low priority.
fn start_at_normal_priority(runtime: &Handle, start: impl FnOnce(&Handle) + Send + 'static) {
    if getpriority_process(None).is_ok_and(|niceness| niceness > get_process_niceness()) {
        runtime.spawn(async { start(&Handle::current()) });
    } else {
        start(runtime);
    }
}

pub(crate) fn spawn_blocking(runtime: &Handle, work: impl FnOnce() + Send + 'static) {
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

#[cfg(test)]
mod tests {
    use super::*;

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
