# A rollback across a partition keeps no payload of a moved push

- **Found by:** A model-run review of [the fix for one slot](partitioned-rollback-keeps-no-payload.md).
- **Symptom:** After a heal, a contribution that a rollback has removed is `inactive`, and no node has its payload. The other side had moved it to another slot, and replaced it there.
- **Cause:** That fix recognizes only a replacement of the head that the rollback observed. A concurrent rollback that changes the weight, followed by a push, should escape it too.
- **Fix:** In a finalized fleet, a rollback's removals are [unleased](../unleased-removals.md).
- **Test:** `some_side_of_a_partition_holds_the_payload_of_each_live_or_inactive_contribution` in `write/plan/slots/tests/outcomes.rs`, and the script of this name.
- **Cost:** Stored rollbacks keep their meaning, and so does one before the finalization.
