# A rollback across a partition keeps no payload of a moved push (open)

- **Found by:** A model-run review of [the fix for one slot](bug-partitioned-rollback-keeps-no-payload.md).
- **Symptom:** After a heal, a contribution that a rollback has removed is `inactive`, and no node has its payload. The other side had moved it to another slot, and replaced it there.
- **Cause:** That fix recognizes only a replacement of the head that the rollback observed. A concurrent rollback that changes the weight, followed by a push, should escape it too.
- **Fix:** None has been built. The records do not show whether a rollback has observed a write to another slot, so each of its removals would have to name the replacements that it knew.
  A lease cannot help, since no reachable node holds the payload, and a refusal would block the rollback to a complete version.
- **Test:** `testing/cases/bugs/partitioned_rollback_of_moved_push_keeps_no_payload.py`, which is expected to fail.
