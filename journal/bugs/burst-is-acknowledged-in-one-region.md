# A burst of pushes was acknowledged in one region

- **Found by:** An independent model-run test of storage.
- **Symptom:** Over a link of 100 Mbit/s, 4 of 6 pushes had no replica in the second region.
- **Cause:** A replica whose payload was queued behind others reported no progress, and counted as stuck after 4 s.
- **Fix:** It reports that its other transfers advance, and the write waits. Responses name the replicas' regions. See [slow-paths.md](../slow-paths.md).
- **Test:** `crates/protocol/src/write/tests/regions.rs`, and `testing/cases/bugs/burst_is_acknowledged_in_one_region.py`.
- **Cost:** A burst is acknowledged at the link's rate. In the first 5 s of a partition a write takes up to 5 s instead of 1.5 s, and 15 s or more while a remote region answers but receives nothing. One new replica status.
