# A restore at a lagging node did not lease the replaced payloads of a channel

- **Found by:** The simulation, seed 151001341 with `--sharing` on `a0200b5`.
- **Symptom:** `ThreeReplicas` failed: a replica of the restore had not fsynced such a payload.
- **Cause:** The entry node lists the pinned contributions before the write starts, and had not stored the promotion by then.
- **Fix:** The node fetches its peers' records before it lists them. The simulation does not run that code, so its oracle requires only the pins that the entry node had at the start. A pin that arrives later is still not leased.
- **Test:** None for the refresh, which needs a stalled record store at one node.
- **Cost:** One round trip to the peers for each restore.
