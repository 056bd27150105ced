# The oracle took a published rollback for a new one

- **Finder:** the simulation, seed 39 of `a_job_does_not_wait_for_owners_that_have_deleted_its_payloads` at `ae6cdd30` (`AtomicRollback`). The product was right.
- **Cause:** two teams had one contribution, and a rollback deselected it in one slot. The node published all four writes of that rollback, but the set kept the
  contribution through the other slot. A partial job replaced it there 3.6 s later, and the oracle took its removal for the rollback's.
- **Fix:** a slot's history also has the highest order that explains the last version. A rollback is not new if that version may have every write of its batch.
  Exempting every contribution with two slots would have hidden a real split.
- **Tests:** `oracle/slot_versions/tests.rs` checks a partial job after a published rollback, and one that splits an unpublished rollback.
