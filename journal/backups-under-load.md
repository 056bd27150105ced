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
