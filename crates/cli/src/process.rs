//! Process-wide set-up: the runtime, signals and resource limits.

use std::{io, num::NonZeroUsize};

use anyhow::{Result, bail};
pub use mergemesh_launcher::raise_open_file_limit;
use tokio::{
    io::{Interest, unix::AsyncFd},
    signal::unix::{SignalKind, signal},
};

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Runs a command on this thread.
pub fn run_async(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// Installs handlers for SIGTERM and SIGINT at once, and returns a future of the first signal.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Drops `task` on SIGTERM or SIGINT, so that its destructors remove its temporary files.
pub async fn run_until_terminated<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let termination = listen_for_termination()?;
    tokio::select! {
        result = task => result,
        () = termination => bail!("interrupted by a signal"),
    }
}

/// Returns once the reader of standard output has exited.
pub async fn wait_until_stdout_closes() {
    // SAFETY: this process never closes or replaces its standard output.
    let stdout = unsafe { AsyncFd::register_with_interest(io::stdout(), Interest::ERROR) };
    // Registration fails for a regular file, which has no reader to exit.
    if let Ok(stdout) = stdout
        && stdout.ready(Interest::ERROR).await.is_ok()
    {
        return;
    }
    std::future::pending().await
}
