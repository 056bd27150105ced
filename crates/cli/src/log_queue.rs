//! A node's standard error, which a thread writes, so that a blocked sink does not block the node.
//!
//! A caller waits until its line is written, so a kill loses no line of an answered request. After
//! one timeout the sink counts as stalled, and no caller waits until it has taken the whole queue.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    collections::VecDeque,
    io::{self, Write},
    mem, panic,
    sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    time::Duration,
};

const LINE_TIMEOUT: Duration = Duration::from_millis(100);
/// How long an exit or a panic waits for the queued lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Lines are dropped while the queue has this many bytes.
const MAX_QUEUE_SIZE: usize = 4 << 20;

static STDERR_QUEUE: OnceLock<Arc<LogQueue>> = OnceLock::new();

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    queue_size: usize,
    accepted_count: u64,
    written_count: u64,
    /// Since the last report.
    dropped_count: u64,
    is_stalled: bool,
}

#[derive(Default)]
struct LogQueue {
    state: Mutex<State>,
    line_accepted: Condvar,
    line_written: Condvar,
}

impl LogQueue {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_line(&self, line: &[u8], timeout: Duration) {
        let mut state = self.lock_state();
        if state.queue_size >= MAX_QUEUE_SIZE {
            state.dropped_count += 1;
            return;
        }
        state.lines.push_back(line.to_vec());
        state.queue_size += line.len();
        state.accepted_count += 1;
        self.line_accepted.notify_one();
        if !state.is_stalled {
            self.wait_for_lines(state, timeout);
        }
    }

    /// Waits for the lines that were accepted so far. A timeout marks the sink as stalled.
    fn wait_for_lines(&self, state: MutexGuard<'_, State>, timeout: Duration) {
        let line_count = state.accepted_count;
        let is_pending = |state: &mut State| state.written_count < line_count;
        let result = self.line_written.wait_timeout_while(state, timeout, is_pending);
        let (mut state, result) = result.unwrap_or_else(PoisonError::into_inner);
        state.is_stalled |= result.timed_out();
    }

    /// Never returns. `report_drops` may call `write_line`, which then has room and does not wait.
    fn run_writer(&self, mut sink: impl Write, report_drops: impl Fn(u64)) {
        loop {
            let result = self.line_accepted.wait_while(self.lock_state(), |it| it.lines.is_empty());
            let line = result.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
            let line = line.expect("the queue is not empty");
            // One write for each line, which a pipe keeps apart from other processes' lines. There
            // is nowhere to report its failure.
            let _ = sink.write_all(&line);
            let mut state = self.lock_state();
            state.queue_size -= line.len();
            if state.dropped_count > 0 && state.queue_size < MAX_QUEUE_SIZE / 2 {
                let dropped_count = mem::take(&mut state.dropped_count);
                state.is_stalled = true;
                drop(state);
                report_drops(dropped_count);
                state = self.lock_state();
            }
            state.written_count += 1;
            state.is_stalled &= !state.lines.is_empty();
            drop(state);
            self.line_written.notify_all();
        }
    }
}

/// Standard error, through the queue if [`start_log_queue`] was called. Each write is one entry.
pub struct QueuedStderr;

impl Write for QueuedStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(queue) = STDERR_QUEUE.get() else { return io::stderr().write(bytes) };
        queue.write_line(bytes, LINE_TIMEOUT);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

extern "C" fn flush_queue() {
    if let Some(queue) = STDERR_QUEUE.get() {
        queue.wait_for_lines(queue.lock_state(), FLUSH_TIMEOUT);
    }
}

/// Replaces the default hook, whose blocked write would keep the panicking thread's locks.
fn report_panic(info: &panic::PanicHookInfo) {
    let mut text = format!("thread '{}' {info}\n", thread::current().name().unwrap_or("<unnamed>"));
    let backtrace = Backtrace::capture();
    if backtrace.status() == BacktraceStatus::Captured {
        text += &format!("stack backtrace:\n{backtrace}");
    }
    let _ = QueuedStderr.write_all(text.as_bytes());
    // An abort may follow, which runs no exit handler.
    flush_queue();
}

pub fn start_log_queue() -> io::Result<()> {
    let queue = Arc::new(LogQueue::default());
    let writer_queue = Arc::clone(&queue);
    thread::Builder::new().name("log".to_owned()).spawn(move || {
        writer_queue.run_writer(io::stderr(), |dropped_count| {
            tracing::error!(dropped_count, "dropped log lines while standard error was blocked");
        })
    })?;
    STDERR_QUEUE.get_or_init(|| queue);
    panic::set_hook(Box::new(report_panic));
    // SAFETY: the function has no precondition, and `flush_queue` uses no thread-local value.
    unsafe { libc::atexit(flush_queue) };
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A test that waits this long has failed.
    const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

    /// Blocks while its mutex is locked.
    #[derive(Clone, Default)]
    struct Sink(Arc<Mutex<Vec<String>>>);

    impl Write for Sink {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.lock().unwrap().push(String::from_utf8_lossy(bytes).trim().to_owned());
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    fn start_queue() -> (Arc<LogQueue>, Sink) {
        let (queue, sink) = (Arc::new(LogQueue::default()), Sink::default());
        let (writer_queue, writer_sink) = (queue.clone(), sink.clone());
        thread::spawn(move || {
            writer_queue.run_writer(writer_sink, |count| {
                writer_queue.write_line(format!("dropped {count}").as_bytes(), LONG_TIMEOUT)
            })
        });
        (queue, sink)
    }

    #[test]
    fn writes_each_line_before_its_call_returns() {
        let (queue, sink) = start_queue();
        thread::scope(|scope| {
            for thread_index in 0..4 {
                let (queue, sink) = (&queue, &sink);
                scope.spawn(move || {
                    for line in (0..50).map(|index| format!("{thread_index} {index}")) {
                        queue.write_line(line.as_bytes(), LONG_TIMEOUT);
                        assert!(sink.0.lock().unwrap().contains(&line), "{line} is missing");
                    }
                });
            }
        });
    }

    #[test]
    fn waits_once_for_a_blocked_sink_and_reports_the_dropped_lines_afterwards() {
        let (queue, sink) = start_queue();
        let create_line = |index: usize| format!("{index}{}", " ".repeat(MAX_QUEUE_SIZE / 4));
        let sink_guard = sink.0.lock().unwrap();
        queue.write_line(create_line(0).as_bytes(), Duration::ZERO);
        (1..7).for_each(|index| queue.write_line(create_line(index).as_bytes(), LONG_TIMEOUT));
        drop(sink_guard);
        // The report is accepted during the first wait at the latest.
        (0..2).for_each(|_| queue.wait_for_lines(queue.lock_state(), LONG_TIMEOUT));
        assert!(!queue.lock_state().is_stalled);
        queue.write_line(b"next", LONG_TIMEOUT);
        assert_eq!(*sink.0.lock().unwrap(), ["0", "1", "2", "3", "dropped 3", "next"]);
    }
}
