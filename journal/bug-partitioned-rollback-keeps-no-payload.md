# A rollback across a partition keeps no payload (open)

- **Found by:** A model-run search for the cause of [the same bug of a deactivation](bug-partitioned-deactivation-keeps-no-payload.md).
- **Symptom:** After a heal, a contribution that a rollback has removed is `inactive`, and no node has its payload. The other side had replaced it.
- **Cause:** A rollback leases only the payloads that it selects.
- **Fix:** None has been built. A lease would refuse the rollback to a complete version whenever a later push is unreachable, as after the loss of a region,
  which the check `replaced-is-retained` forbids. Letting the concurrent replacement win would make a stored inactive payload evictable, so it needs a new record kind.
- **Test:** `testing/cases/bugs/partitioned_rollback_keeps_no_payload.py`, which is expected to fail.
