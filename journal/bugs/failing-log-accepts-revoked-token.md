# A node with a failing disk accepted a revoked token

- **Found by:** an independent model-run test of the core, and one of operations.
- **Symptom:** A revoked admin token purged a pool on every node, through a node that had received the revocation and could not store it.
- **Cause:** `check_revocation` read only stored records.
- **Fix:** A revocation applies once it is received.
- **Test:** `a_revocation_does_not_wait_for_the_disk` in `crates/protocol`, and the scripts `failing_log_accepts_revoked_token` and
  `failing_disk_accepts_revoked_token`.
- **Cost:** A second copy of the revocations in memory.
