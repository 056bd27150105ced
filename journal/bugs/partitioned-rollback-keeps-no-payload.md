# A rollback across a partition kept no payload

- **Found by:** A model-run search for the cause of [the same bug of a deactivation](partitioned-deactivation-keeps-no-payload.md).
- **Symptom:** After a heal, a contribution that a rollback has removed is `inactive`, and no node has its payload. The other side had replaced it.
- **Cause:** The replacement permits the eviction, but the rollback's write decided the state.
- **Fix:** The contribution is `replaced` if a write has replaced the head that the rollback observed, as if that write had come first. A deactivation or a staging on either side keeps it `inactive`, since those
  lease the payload. The rule needs trailing bytes in the rollback's record, so earlier releases' rollbacks keep their meaning. A lease would instead refuse the rollback whenever a later push is unreachable.
- **Test:** `a_concurrent_replacement_overrides_a_removal_by_a_rollback` and `a_deactivation_or_a_staging_keeps_what_a_rollback_removes_and_a_push_replaces` in `write/plan/slots/tests.rs`, and
  `testing/cases/bugs/partitioned_rollback_keeps_no_payload.py`.
- **Cost:** Such a payload expires after `--replaced-retention`. A node keeps 65 bytes for each deselection, and 8 for each contribution with a slot write.
