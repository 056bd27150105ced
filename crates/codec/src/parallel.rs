//! Computes items on several threads and consumes them in order, with bounded memory.

use std::{num::NonZero, sync::LazyLock, sync::mpsc, thread};

use parking_lot::Mutex;

/// The results that each thread adds to the queue's capacity, so that one slow item does not stop the others.
const QUEUE_CAPACITY: usize = 4;

/// Reading the limits of the cgroup takes longer than encoding a small payload.
pub(crate) static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get));

/// Returns `thread_count`, or for 0 the count of cores.
pub(crate) fn resolve_thread_count(thread_count: usize) -> usize {
    if thread_count == 0 { *CORE_COUNT } else { thread_count }
}

/// Passes `compute(state, index)` to `consume` for each index below `item_count`, and returns the
/// first error in that order. Each thread has its own state. A `thread_count` of 0 is one per core.
pub(crate) fn map_in_order<S: Default, T: Send, E: Send>(
    thread_count: usize,
    item_count: usize,
    compute: impl Fn(&mut S, usize) -> Result<T, E> + Sync,
    mut consume: impl FnMut(T) -> Result<(), E>,
) -> Result<(), E> {
    let thread_count = resolve_thread_count(thread_count).min(item_count);
    let map_serially = |consume: &mut dyn FnMut(T) -> Result<(), E>| {
        let mut state = S::default();
        (0..item_count).try_for_each(|index| consume(compute(&mut state, index)?))
    };
    if thread_count <= 1 {
        return map_serially(&mut consume);
    }
    // A free thread takes the next index, so a thread that shares its core does not pace the others.
    let (queue, receivers) = mpsc::sync_channel(QUEUE_CAPACITY * thread_count);
    let remaining = Mutex::new((0..item_count, queue));
    let take_item = || {
        let ((indexes, queue), (sender, receiver)) =
            (&mut *remaining.lock(), mpsc::sync_channel(1));
        let index = indexes.next()?;
        queue.send(receiver).ok().map(|()| (index, sender))
    };
    let run_worker = || {
        let mut state = S::default();
        while let Some((index, sender)) = take_item() {
            // The receiver is gone after an error.
            let _ = sender.send(compute(&mut state, index));
        }
    };
    thread::scope(|scope| {
        let start_thread = |_| thread::Builder::new().spawn_scoped(scope, run_worker).ok();
        // If a thread cannot be created, the others do its work.
        if (0..thread_count).map_while(start_thread).count() == 0 {
            return map_serially(&mut consume);
        }
        (receivers.into_iter().take(item_count))
            .try_for_each(|receiver| consume(receiver.recv().expect("a worker panicked")?))
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_blocked_thread_leaves_the_next_items_to_the_others() {
        let ((sender, receiver), mut results) = (mpsc::channel(), Vec::new());
        let receiver = Mutex::new(receiver);
        let compute = |(): &mut (), index| match index {
            0 => receiver.lock().recv_timeout(Duration::from_secs(60)).map(|()| index),
            QUEUE_CAPACITY => Ok(sender.send(()).map_or(0, |()| index)),
            _ => Ok(index),
        };
        let consume = |index| {
            results.push(index);
            Ok(())
        };
        map_in_order(2, 100, compute, consume).unwrap();
        assert!(results.into_iter().eq(0..100));
    }

    #[test]
    fn the_first_error_stops_all_threads_within_their_queues() {
        let (thread_count, max_index) = (3, Mutex::new(0));
        let compute = |(): &mut (), index: usize| {
            let mut max_index = max_index.lock();
            *max_index = index.max(*max_index);
            if index < 10 { Ok(()) } else { Err(index) }
        };
        assert_eq!(map_in_order(thread_count, 1000, compute, Ok), Err(10));
        assert!(*max_index.lock() <= 10 + QUEUE_CAPACITY * thread_count);
    }
}
