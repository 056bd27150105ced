# A blocked log stalls writes

- **Found by:** [a review](../review-of-replaced-checks.md) of the late refusals in [a run of `fsync-errors`](../test-concurrency.md), whose data disks were in memory and whose logs were on a stalled disk. That this caused them is inferred.
- **Symptom:** With a full pipe as a node's standard error, a write through that node had no answer after 35 s.
- **Cause:** The thread that logged also wrote the line, and every write is logged.
- **Fix:** A thread writes the lines from a queue of 4 MiB. A caller waits for its line for up to 100 ms, and after one timeout no caller waits until the queue is empty. Panics and the final error use the same queue.
- **Rejected:** `tracing-appender`'s non-blocking writer never waits for a line. A kill would lose the lines of the last acknowledged writes, which the procedure for a leaked token searches. `O_NONBLOCK` has no effect on a file, and would change the descriptor for every process that shares it.
- **Cost:** Two thread switches for each line, which were not timed. A sink that is slow, but takes each line within 100 ms, still slows the node.
- **Test:** `testing/cases/bugs/blocked_log_stalls_writes.py`, the system test `a_node_whose_log_blocks_joins_stops_and_exits_after_an_error`, and the unit tests in `crates/cli/src/log_queue.rs`.
