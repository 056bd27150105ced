# Backups of a busy fleet

**Problem.** A backup needs every live payload of its records, but the node fetches, replaces, rebases and evicts them while the copy runs. In `3e43869e` a run read the records again every 10 s, and
failed at the second vanished file, so none finished under steady pushes.

**Options.** Only the last was built.

1. Read the records again whenever a needed file has vanished. The successor is then needed, so a location that is slower than the pushes never catches up.
2. A hold in the node. It needs a new route, a token and a running node.
3. Hard links. They write to the data directory, and outlast a killed run.
4. Open the needed files at the start. A deleted file stays readable, and a killed run holds nothing.

**Decisions.**

- A run first waits until each needed payload is at the node or in the location, and opens each file as it appears. It then copies those, and the retained payloads last, without keeping them open.
- It takes a later reading only if that has removed a payload which the node lacks and is not receiving.
- Progress is a copied or verified object, a new minimum of missing payloads, or a write to the partial file of one.
- The space of a deleted file returns only after its copy. That is at most the live data that the location lacks, and a node's headroom is four times the live data, up to a quarter of the disk.
- Files beyond the limit on descriptors are opened at their turn. If one has vanished, the run plans again.

**Results.** `testing/cases/bugs/backups_fail_under_load.py` makes 20 backups from 4 nodes, each with a retained share of 8 MB. Five overlap another run, of which 3 are paused and 2 killed.
These runs used a debug build on a busy machine.

| Location | Pushes | Pins, promotions, purges | Retractions | Kills | Runs that finished | Restored fleets | Pinned versions | Rollbacks |
|---|---|---|---|---|---|---|---|---|
| A directory whose fsyncs take 0.2 s | 1,252 | 114, 114, 113 | 37 | 60 | 23 of 23 | 20 of 20 | 121 | 102 |
| SeaweedFS at 8 Mbit/s | 1,829 | 165, 165, 164 | 53 | 90 | 23 of 23 | 19 of 20 | 114 | 96 |

- The remaining fleet was restored without an error, but was not ready within the script's 60 s. Its files were not kept, so the cause is unknown. A backup of that size took 15 to 26 s in 20 starts at a load average of about 90.
- With `3e43869e`, 0 of 3 runs to the directory finished.
- A base of 35 MB reached SeaweedFS at 4 Mbit/s in 83 s, where `3e43869e` failed after 391 s. With a paused server, `create` failed after 374 s.
