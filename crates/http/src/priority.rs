//! Moves a connection to low-priority threads while it sends a large response, so that downloads use
//! the CPU time that gossip and writes leave.

use std::{
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    task::Poll,
};

use tokio::runtime::{Builder, Runtime};

const THREAD_NAME: &str = "download";
/// That of a merge. At 15, other processes starve downloads; see `journal/model-serving.md`.
const DOWNLOAD_THREAD_NICENESS: i32 = 5;

/// Created by the first download. Without it, downloads keep the normal priority.
static DOWNLOAD_RUNTIME: OnceLock<Option<Runtime>> = OnceLock::new();

fn create_runtime(thread_count: usize) -> Option<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(THREAD_NAME);
    // On Linux this changes only the calling thread. A thread inherits it, so it is absolute.
    builder.on_thread_start(|| {
        _ = rustix::process::setpriority_process(None, DOWNLOAD_THREAD_NICENESS)
    });
    // tokio panics if it cannot start a thread.
    catch_unwind(AssertUnwindSafe(|| builder.enable_all().build().ok())).ok()?
}

pub(crate) fn is_download_thread() -> bool {
    std::thread::current().name() == Some(THREAD_NAME)
}

/// Returns false on a download thread, and on every thread if none could be created.
pub(crate) fn must_move_download() -> bool {
    !is_download_thread() && !matches!(DOWNLOAD_RUNTIME.get(), Some(None))
}

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Polls `task` while `is_downloading` equals `expected`, and returns it unless it has ended.
async fn poll_while(
    mut task: Task,
    is_downloading: Arc<AtomicBool>,
    expected: bool,
) -> Option<Task> {
    let is_finished = poll_fn(|context| match task.as_mut().poll(context) {
        Poll::Ready(()) => Poll::Ready(true),
        Poll::Pending if is_downloading.load(Ordering::Relaxed) == expected => Poll::Pending,
        Poll::Pending => Poll::Ready(false),
    });
    (!is_finished.await).then_some(task)
}

/// Runs `connection`, whose socket sets `is_downloading`.
pub(crate) async fn run_connection(
    mut connection: Task,
    is_downloading: Arc<AtomicBool>,
    thread_count: usize,
) {
    while let Some(task) = poll_while(connection, is_downloading.clone(), false).await {
        let Some(runtime) = DOWNLOAD_RUNTIME.get_or_init(|| create_runtime(thread_count)) else {
            return task.await;
        };
        let Ok(Some(task)) = runtime.spawn(poll_while(task, is_downloading.clone(), true)).await
        else {
            return;
        };
        connection = task;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn changes_threads_when_a_download_starts_and_ends() {
        let flag = Arc::new(AtomicBool::new(false));
        let (sender, receiver) = std::sync::mpsc::channel();
        let task_flag = flag.clone();
        let connection = async move {
            for is_downloading in [false, true, false] {
                task_flag.store(is_downloading, Ordering::Relaxed);
                tokio::task::yield_now().await;
                sender.send(is_download_thread()).unwrap();
            }
        };
        run_connection(Box::pin(connection), flag, 1).await;
        assert_eq!(receiver.try_iter().collect::<Vec<_>>(), [false, true, false]);
    }
}
