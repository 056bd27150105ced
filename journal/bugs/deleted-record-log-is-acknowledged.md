# Records were acknowledged into a deleted log

- **Found by:** an independent model-run test of operations.
- **Symptom:** After `records.log` was deleted under a running node, that node confirmed records which its next start did not have.
- **Cause:** As for [the pack](deleted-pack-is-acknowledged.md), nothing compared the descriptor with the path.
- **Fix:** A log that is not at its path is rewritten before the next append, and an append fails if it disappears meanwhile.
- **Test:** `an_append_to_a_deleted_log_fails_until_a_rewrite` in `crates/store`.
- **Cost:** Four `stat` calls for each group commit.
