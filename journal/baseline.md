# The baseline

The tag `baseline` is commit `4712dffa459ad9e427f5e69e3cba23f97d93b9bb`: the first that runs the main job end to end with
every test of the merge specification. Later versions are measured against it.

It is the straightforward form of the design, with nothing slowed on purpose:

- Each version is merged from all live payloads, in tiles and on all threads, with every chunk verified as it is read.
- A node fetches a payload after its record arrives, from the neighbors that hold all of it, preferring its own region.
- Replicas fetch a payload after the upload has ended.
- Records, membership, anti-entropy, the two-phase write and the disk format are those of later versions.

Its first figures, on 32 local nodes of a busy machine, were a push p99 of 9.9 s and 24.2 s in two runs against a floor
of 0.02 s. Each node used 26% of a core, nearly all of it to merge the whole set again.
