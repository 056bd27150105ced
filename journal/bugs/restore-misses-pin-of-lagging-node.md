# A restore at a lagging node did not lease the replaced payloads of a channel

- **Found by:** The simulation, seed 151001341 with `--sharing` on `a0200b5`.
- **Symptom:** `ThreeReplicas` failed: a replica of the restore had not fsynced such a payload.
- **Cause:** The entry node lists the pinned contributions before the write starts, and had not stored the promotion by then. Nor did the second plan notice other files that had arrived since the first.
- **Fix:** The request names the manifests that were read. A prepared restore does not commit if a pin has another manifest, or the pool has a file that is not leased. The node then reads the new manifests and starts again. The oracle no longer excuses late pins.
- **Test:** `a_restore_does_not_commit_without_the_payloads_of_a_late_pin_or_push` in `write/tests/guards.rs`.
- **Cost:** One round trip to the peers for each restore. It gives `refused` if such writes interrupt 4 attempts in a row.
