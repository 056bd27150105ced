# The push pipeline

## Problem

A 1 GB checkpoint's acknowledgement took 5 to 11 s, and an adapter's 1.3 to 2.4 s, because the steps ran in turn. The client hashed
the base, hashed the delta and only then encoded it. The entry node verified after the last byte, the replicas after the entry
node, and each merge began with a scan that decoded the payload again.

## The roofline

For the generated model: 495 million elements, a canonical form of 1.98 GB (1.87 GB for the adapter), and uploads of 214 and 30 MB.
Seconds of one core with AVX-512, on which BLAKE3 runs at 7.8 GB/s.

| Work | Bound | Because |
|---|---|---|
| A node verifies an adapter | 0.42 | BLAKE3 0.24, and 7.5 billion multiply-adds of F64 at 16 a cycle and 2.6 GHz 0.18 |
| A node verifies a checkpoint | 0.31 | BLAKE3 0.25, and 1.2 GB from memory at 22 GB/s, with a free entropy coder |
| The client, for a checkpoint | 0.22 | 2 GB from memory, and BLAKE3 of the base |
| A checkpoint crosses one link | 1.1 to 4.6 s of wall time | 47 to 190 MB/s, as measured between two-core machines |
| An adapter crosses one link | 0.2 to 0.6 s of wall time | The same |

Promise 3 makes every node hash the canonical form, so no design avoids the first two rows. With 2 cores a checkpoint is bound by
the link, and an adapter by the link and the processor about equally. So the steps had to overlap more than they had to get faster.

## Each change by itself

3 nodes on loopback, each pinned to 2 cores of an idle AMD EPYC on which the adapter decodes at 2.5 GB/s, and a client on 8 others.
One adapter and then one checkpoint go into a new `ties` pool, without shared merges. The last five rows are one build with switches.
Seconds as the median and range of 3 runs; CPU is that of a node other than the entry node, with its merge.

| Build | Adapter: acknowledged | Served by all | CPU | Checkpoint: acknowledged | Served by all | CPU |
|---|---|---|---|---|---|---|
| `e6447fa` | 1.82 (1.77 to 2.49) | 4.00 (3.88 to 8.34) | 5.8 | 3.37 (3.21 to 3.37) | 6.73 (6.60 to 7.92) | 9.4 |
| None of the next three | 1.74 (1.63 to 1.77) | 3.65 (3.45 to 3.88) | 5.1 | 3.01 (2.93 to 3.12) | 6.34 (6.33 to 6.39) | 9.0 |
| Only the client's one pass | 1.47 (1.46 to 1.76) | 3.37 (3.37 to 4.02) | 5.2 | 2.57 (2.50 to 2.91) | 5.77 (5.72 to 6.72) | 8.7 |
| Only verifying while receiving | 1.07 (1.06 to 1.19) | 3.09 (3.00 to 3.39) | 5.6 | 2.17 (2.06 to 2.34) | 5.37 (5.16 to 5.56) | 9.3 |
| Only thresholds from the verification | 1.90 (1.90 to 1.98) | 3.48 (3.31 to 3.68) | 4.7 | 3.06 (3.05 to 3.10) | 5.43 (5.28 to 5.50) | 7.0 |
| All three | 1.00 (0.93 to 1.11) | 2.33 (2.29 to 2.64) | 4.3 | 1.81 (1.75 to 1.90) | 4.16 (3.90 to 4.44) | 7.6 |

The client's gain alone overlaps with the noise in one of the three runs. The second row already has the new search for thresholds, the
encoder without its check, and other changes of the same release.

## On 40 machines

`lab-small` on the same two-core virtual machines with the same schedule, one run of each build. Seconds, as the median of 3 pushes or 4
retractions. Both later builds also have shared merges, and the last one has changes of the distribution, so the gains are not this
work's alone.

| Build | Adapter: acknowledged | Served by all | Checkpoint: acknowledged | Served by all | Retraction served | CPU for a write |
|---|---|---|---|---|---|---|
| `e6447fa` | 2.4 | 10.6 | 7.9 | 18.3 | 5.1 | 9.8 |
| `48d554e` | 1.7 | 7.6 | 5.2 | 15.4 | 4.2 | 7.5 |
| `b333f37` | 1.9 | 7.7 | 5.2 | 11.9 | 4.3 | 7.1 |
| Target | | 6 | | 10 | 3 | |

The slowest node used to hold a checkpoint 0.6 s after its last chunk, and now holds it at once. In the last run the merge took 4 to 7 s
of each write. One checkpoint was traced: its upload took 3.7 s, about 70 MB/s on links with a median of 128 MB/s, and the acknowledgement
came 0.5 s later. So the upload is the slowest stage before the merge. [upload-connections.md](upload-connections.md) continues from there.

## Choices

**The client claims no hash.** Each frame has the checksum of its decoded bytes and the entry node computes the hash anyway, so the
claim protected nothing. The client hashes its copy of the base during the upload, and withholds the trailer until that matches.
Frame checksums can't replace that: a tensor that equals a wrong copy is not sent at all. [client-slot-cache.md](client-slot-cache.md) later replaced that hash with a checksum.

**A duplicate is found by a sample of the canonical form.** Two other ways were rejected without being built. Hashing during the
upload ends after an adapter's upload does. Comparing the first stored chunk misses the same payload in another encoding.

**Format 2 keeps the index.** Without it, opening a checkpoint would read 30,000 prefixes. The prefixes are thus only hints: a node
that finds any fault while chunks arrive drops that work, and the verification of the whole file names the cause. That is one error
path for clients, peers and both formats, and the protocol does not know that verification starts early.

**A threshold comes from a sample and one pass.** A tensor used to be buffered on one thread, or read 3 to 5 times. A histogram needs a
second pass, since a difference near a small weight has many bits. Thresholds from the client would need the client to expand an
adapter. A sample must decode whole frames, and the values of a frame are alike, so the bracket's width comes from the differences
between neighboring groups and not from the binomial formula. A miss costs the old passes and changes no byte. Verification therefore
waits for a whole tensor, and a model of one tensor gains nothing from it starting early.

**Scans are files, and not a message to the engine.** The same file then serves a restart, a derived version and a canonical payload.

## Kernels

One thread of a busy machine with AVX-512, by CPU time or the best of 60 runs, so these are less exact than the table above.

| Change | Before | After |
|---|---|---|
| The encoder does not decode each frame again, except in tests | 1.0 to 1.1 GB/s | 1.2 to 1.3 GB/s |
| A chunk's partial rows are expanded with its whole ones, six at a time | 7.4 to 7.8 GB/s | 7.9 to 9.3 GB/s |
| Expanded elements are stored from registers: AVX-512; AVX2 | 8.3 to 8.5; 3.4 to 3.5 GB/s | 9.0 to 9.6; 5.1 to 5.2 GB/s |
| The bracket loads four vectors before it stores one | 0.12 s for an adapter | 0.07 s |

Verifying an adapter with its thresholds and its norm now takes 0.57 to 0.60 s, 1.4 times the bound, of which about 40% is BLAKE3, a third
the expansion and a tenth the bracket. A checkpoint takes 1.2 s, 4 times its bound, with a flat profile. Its largest part that could go is
copying the base from the page cache, 18%. Mapping the base would turn a truncated file into a crash, so it was not tried.

## Wrong guesses

- Six rows at a time was no faster on the idle machine above, and slightly slower (2.5 to 2.6 GB/s before, 2.2 to 2.6 after). The
  inner loop was right, but each result went through the stack in two halves, and the load of the whole waited for them.
- The bracket was expected to take 3 cycles for a vector, and took about 12. The samples were at its store, whose address depends on the
  previous vector. That the next load waited for that address is inferred from the gain of the fix, and was not measured.
