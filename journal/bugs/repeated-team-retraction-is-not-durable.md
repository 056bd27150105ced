# A repeated `retract --team` confirmed no tombstone

- **Found by:** An independent model-run test of the other tests' leads.
- **Symptom:** After an unknown outcome, the rerun named a replica without the tombstones. That node survived, and served the retracted delta.
- **Cause:** The rerun listed no contribution, so its plan was empty. So was that of `deactivate --team`, and a repeated rollback confirmed only the newest batch.
- **Fix:** They commit the team's tombstones, the batches that emptied its slots, or the rollbacks that have a head, newest first.
- **Test:** `a_repeated_team_removal_confirms_the_earlier_one` and `a_repeated_rollback_confirms_the_earlier_one_after_a_later_batch` in `write/plan/tests/concurrency.rs`, and `testing/cases/bugs/repeated_team_retraction_is_not_durable.py`.
- **Cost:** Such a write carries up to 3 MiB of earlier records, about 20,000 tombstones. Older ones are not confirmed again.
