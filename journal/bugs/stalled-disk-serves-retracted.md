# A node whose disk hung served a retracted contribution

- **Found by:** An independent model-run test of storage.
- **Symptom:** On a frozen file system it stayed ready, and served the contribution for as long as the freeze lasted.
- **Cause:** Only an error moved a record to the backlog, and a write that blocks gives none.
- **Fix:** A removal that the disk has not answered for 1 s stops its pool, as a refused one does. After 5 s for any record the node is not ready, and anti-entropy goes on past the unstored records, so that it finds later removals. A revocation applies once it is received.
- **Test:** `a_disk_that_hangs_ends_the_readiness_and_then_stops_the_pool_of_a_retraction` in `crates/protocol/src/core/staleness_tests.rs`, and `testing/cases/bugs/stalled_disk_serves_retracted.py`.
- **Cost:** A retraction whose fsync takes over 1.75 s withdraws the pool on that node until the next version, which ends its event streams.

[A later fix](slow-fsync-withdraws-pool.md) merges such a retraction instead.
