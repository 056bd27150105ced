# Replacement ignores kept payloads

- **Found by** an independent model-run test of operations.
- **Symptom.** `/readyz` and the pending count ignored running transfers, so a replacement lost them.
- **Cause.** Both counted only the required blobs of existing pools.
- **Fix.** Readiness waits for kept blobs and the backfill. The pending count has pinned payloads and the files of deleted pools.
- **Test.** The script `replacement_ignores_kept_payloads`, and `testing/sim/tests/retention.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
