# During an upgrade, a duplicate push displaced a push

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** With a round trip of 200 ms, 4 of 26 pushes through a node of 3e43869e lost against a repetition of their predecessor through an upgraded node.
- **Cause:** A duplicate writes to its slot, so that no delayed request undoes it, and the old node takes no reservation.
- **Fix:** Until the fleet is finalized, a duplicate push or activation only confirms its slot's head, as in 3e43869e. That release would take [a repetition](duplicate-push-undoes-simultaneous-rollback.md) for a rollback.
- **Cost:** Until then, a delayed request can undo such a duplicate, as in 3e43869e.
- **Test:** `a_duplicate_stores_no_write_until_the_fleet_is_finalized`, and the script of this name.
