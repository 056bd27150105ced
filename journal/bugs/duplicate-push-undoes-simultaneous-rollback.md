# A duplicate push undoes a simultaneous rollback (open)

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** The rollback exits with 0 and `concurrent_count` 1, the push reports `duplicate`, and the fleet keeps the checkpoint. 3e43869e does not have it.
- **Cause:** A duplicate writes to its slot, and a rollback and a push reserve different keys.
- **Possible fix, not tried:** A push also reserves the key of its pool's rollbacks, in a shared mode.
- **Test:** The script of this name, an expected failure.
