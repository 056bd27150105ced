//! A parallel map on scoped threads. Unlike a thread pool, it leaves no idle threads behind, starts
//! none for small work, and gives its threads the caller's scheduling priority.

use std::{
    panic::resume_unwind,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

/// Returns `map_item` of each index below `item_count`, computed on up to `thread_count` threads
/// that each have one result of `create_state`. An error stops the remaining items.
pub fn map_in_parallel<S, T: Send, E: Send>(
    thread_count: usize,
    item_count: usize,
    create_state: impl Fn() -> S + Sync,
    map_item: impl Fn(&mut S, usize) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    if item_count == 0 {
        return Ok(Vec::new());
    }
    let next_index = AtomicUsize::new(0);
    let run_worker = || {
        let (mut state, mut results) = (create_state(), Vec::new());
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if index >= item_count {
                return results;
            }
            let result = map_item(&mut state, index);
            if result.is_err() {
                next_index.store(item_count, Ordering::Relaxed);
            }
            results.push((index, result));
        }
    };
    let mut results = thread::scope(|scope| {
        // If a thread cannot be created, the others do its work.
        let workers: Vec<_> = (1..thread_count.min(item_count))
            .map_while(|_| thread::Builder::new().spawn_scoped(scope, run_worker).ok())
            .collect();
        let mut results = run_worker();
        for worker in workers {
            results.extend(worker.join().unwrap_or_else(|panic| resume_unwind(panic)));
        }
        results
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
