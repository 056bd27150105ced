# `--replaces` exceeded `--max-live`

- **Found by:** An independent model-run test of write semantics.
- **Symptom:** One push filled any count of deactivated slots.
- **Cause:** The check counted one write of the batch, and only the entry node's records.
- **Fix:** It counts every filled slot, and replicas return the records of the team's live slots.
- **Test:** `max_live_counts_every_slot_of_a_replacement` in the system tests `slot_plans::`, `max_live_counts_the_slots_that_only_a_replica_has`, and `testing/cases/bugs/replaces_exceeds_max_live.py`.
- **Cost:** Under `--max-live`, a push that fills a slot waits for its node to store the team's other writes.
