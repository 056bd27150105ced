# The time from a write to its publication

## Problem

In `mergemesh-bench storm`, a retraction took 2.3 times as long with 25,000 live contributions as with 100, and one write
took 2.5 to 12 times its floor. All figures here are from a 32-core virtual machine that had other load.

## The live count

The list of contributions has 1.7 MB. A write copied it twice under the state machine's lock, then copied, sorted and
checked it, encoded and sorted it again for the digest, summed its weights, and compared it with the previous list three times.

| Option | Outcome |
|---|---|
| Pass the difference along with the list | Not built. A discarded merge, a checkpoint and a tile each start from another set, and the copy would stay. |
| A persistent B-tree from a library | Not built. The digest must read every entry, and would follow thousands of pointers through cold memory. |
| A digest that can be updated | Not built. The specification's digest is one plain hash, which any tool can check. |
| 64 shared buckets, by the id's first bits | Kept. A change copies one, a comparison skips the shared ones, and ids are hashes, so none needs a split. |

Median milliseconds of 8 samples for `ties`, with 20 KB deltas on tmpfs, in concurrent runs. Hashing the manifest took 0.4 ms.

| Variant | Retraction, 100 live | 25,000 | Its merge | Push, 100 live | 25,000 | Its merge |
|---|---|---|---|---|---|---|
| Lists | 2.8 | 7.1 | 4.1 | 7.7 | 10.1 | 3.8 |
| Buckets | 5.1 (noise; `average` had 3.2) | 4.3 | 1.7 | 9.0 | 7.2 | 1.5 |
| Also the two changes below | 3.2 | 4.0 | 1.6 | 8.0 | 7.0 | 1.4 |

- For 60 s after a start, the garbage collector visited every restored payload every 400 ms, under the lock. That was
  28% of a node's CPU samples. Referenced payloads now leave its list at the catch-up.
- The digest's input is gathered in a fixed buffer of 32 KiB instead of a growing one. Gathering still costs as much as hashing,
  since it reads 68 cold bytes for each 36.

With 256 KB deltas on disk and five pools, one run of 6 samples for each cell did not confirm this: pushes took 8.7 to 11 ms
with 100 live and 16 to 23 ms with 25,000, and retractions 3.2 to 6.1 and 4.7 to 10.6 ms. The merge accounts for 0.5 to 3.4 ms
of that. The rest was not isolated. Candidates are other load, the disk after a preload of 6.4 GB, and 15 checkpoints every
6 s that each carry the list. In a profile at that size, the digest took 0.6 ms of each merge, and no other step of a write
depended visibly on the live count.

## One write

Timestamps at every event and effect, in milliseconds, for a typical write of 256 KB on three nodes with 100 live:

| Step | Push | Retraction |
|---|---|---|
| The request reaches its handler | 0.5 | 0.4 |
| The body is received, validated and written | 1.4 | |
| Replicas create the file, then request, receive and check it | 2.6 | |
| They fsync the file and the directory | 1.3 | |
| `Prepared` arrives; for a retraction, the whole round trip | 0.3 | 0.6 |
| `Commit` arrives, and the record is fsynced | 0.9 | 0.8 |
| The record is applied and a merge thread starts, with the cost of tracing | 0.4 | 0.4 |
| The merge, from cold caches | 1.2 | 1.0 |
| The result is published | 0.3 | 0.3 |
| The event reaches the client | 0.3 | 0.2 |
| Total | 9.2 | 3.7 |

No timer and no needless fsync is on the path. The version log is written after the publication, and reusing the model file
takes 0.05 ms. The time is spread over a dozen thread wakeups for a retraction and twice that for a push, each 0.1 to 0.3 ms on
this machine, and over code that runs from cold caches. On tmpfs, a retraction still took 3 to 5 ms.

| Change, for `ties` and `average` on tmpfs, 10 samples each | Retraction | Push |
|---|---|---|
| Before | 5.1, 4.6 | 13.8, 10.2 |
| A short merge publishes from its own thread; kept | 4.9, 4.6 | 13.2, 9.8 |
| It also runs on the runtime's blocking pool; not kept | 4.6, 4.4 | 13.2, 9.8 |

Both gains are near the noise. A thread of that pool has the priority of whichever thread created it, and no name of its own
for profiles. Merging while the record is fsynced would save at most 0.6 ms, but would let accumulators hold contributions that
the node may fail to store; it was not built.

With 10 MB deltas, a `ties` merge took 20 ms of CPU time. A profile gave 12% to BLAKE3 (the model, and the one verified read of
a new delta), 10% to `pread`, 5% to CRCs, under 10% to writing the model file, and no notable share to page faults. So the
node adds about a fifth to an engine that works in memory. The job's reported time is wall time, which on one core includes
the forwarding beside it.

A model of 200 MB showed a real stall: 4 of 27 pushes waited 95 to 240 ms for their model file. The likely cause is that a
spare file that was too old for reuse was deleted first. The next publication now deletes it. The slowest idle push was 0.31 s
in that run, and 0.07 to 0.21 s in six later ones.

## The benchmark

- Pushing 25,000 deltas into five pools did not finish in 190 s. The benchmark now writes them into the stopped nodes'
  directories, once, with hard links, which takes 17 s and 7 GB.
- All pools received the same payloads, so four of the five timed a duplicate upload. Each now has its own.
- The floor had one `fdatasync` from a tight loop, and for a push three unnamed files: 0.3 and 1.9 ms on an idle machine. It
  left out the five messages that a write needs, the directory's fsync, and that three nodes fsync at once on a disk that has
  been idle. With those it is 1.4 and 3.8 ms here. The probes use no code of the product, and the benchmark prints each term.

## A push of 10 MB

Three nodes on tmpfs, 12 pushes with curl, on an idle machine with AVX-512. In the median, the upload ended after 12 ms, the
last node held the payload after 31 ms, and the acknowledgement came after 37 ms. The floor's probe moves the same bytes in
7 ms. `storm` was no faster on tmpfs than on disk, so the disk is not the limit. The untested guess is seeding: each of the two
neighbors has at most two unconfirmed chunks, so 40 chunks take ten rounds of wakeups. A wider window was not tried here;
the narrow one keeps a slow neighbor from holding chunks back in a fleet.
