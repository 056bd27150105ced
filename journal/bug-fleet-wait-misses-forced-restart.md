# `--wait fleet` misses nodes that were forced to start behind a partition

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Three nodes announce their shutdown, and restart behind a partition with `--whole-fleet-start`. A retraction's wait succeeds while they serve the delta.
- **Cause:** The flag asserts that no other node runs, and here that is false.
- **Open:** No message crosses the partition. So the running side sees exactly what it sees after the fleet has shrunk, and the restarted side what the
  only survivors would see. A fix must either fail every wait for 7 days after any node was retired, or keep survivors from restoring a fleet.
- **Test:** The script of this name.
