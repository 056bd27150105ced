# A blocked log stalls writes

- **Found by:** [a review](../review-of-replaced-checks.md) of the late refusals in [a run of `fsync-errors`](../test-concurrency.md), whose data disks were in memory and whose logs were on a stalled disk. That this caused them is inferred.
- **Symptom:** With a full pipe as a node's standard error, a write through that node had no answer after 35 s.
- **Cause:** The thread that logs also writes the line, and every write is logged.
- **Open:** A writer thread with a bounded queue would drop lines instead. A kill would then lose the lines of the last acknowledged writes, which the procedure for a leaked token searches, and tests that read a log would have to wait for it.
- **Test:** `testing/cases/bugs/blocked_log_stalls_writes.py`, which is expected to fail.
