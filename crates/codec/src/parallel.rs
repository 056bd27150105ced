//! Computes items on several threads and consumes them in order, with bounded memory.

use std::{num::NonZero, sync::LazyLock, sync::mpsc, thread};

/// The results that a thread may be ahead by, so that one slow item does not stop the others.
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
    if thread_count <= 1 {
        let mut state = S::default();
        return (0..item_count).try_for_each(|index| consume(compute(&mut state, index)?));
    }
    thread::scope(|scope| {
        let start_thread = |first_index: usize| {
            let ((sender, receiver), compute) = (mpsc::sync_channel(QUEUE_CAPACITY), &compute);
            scope.spawn(move || {
                let (mut state, mut indexes) =
                    (S::default(), (first_index..item_count).step_by(thread_count));
                indexes.all(|index| sender.send(compute(&mut state, index)).is_ok());
            });
            receiver
        };
        let receivers: Vec<_> = (0..thread_count).map(start_thread).collect();
        (receivers.iter().cycle().take(item_count))
            .try_for_each(|receiver| consume(receiver.recv().expect("a worker panicked")?))
    })
}
