# Caches and buffers as shares of the memory limit

**Problem.** Models, sums and downloads followed `--memory-limit`, but the other caches and budgets were constants. Each suited a node with 2 GiB, and
could end a smaller one alone.

**Decision.** `MemoryShare` lists them all, each as a fraction of the limit with its earlier size as the maximum. So a node with 4 GiB or more keeps those sizes. The
limit is a property of the process, like the decoders' caches, and so it is set once instead of being passed to each decoder and engine.

Below 4 GiB, the node also fixes glibc's threshold for mapping a block. Otherwise each arena keeps freed blocks of up to 32 MiB.

## The documented maxima under a data limit

`requests_at_limits_exhaust_memory` sends each from 4 teams to one of 3 nodes under `ulimit -d`. A cell has that node's peak anonymous MiB in one run of a debug build, and
each request succeeded or got `overloaded`, or its connection was replaced. No run had a cgroup limit, TLS or a model of 64 GiB.

| Load | 256 MiB, before | 128 MiB | 256 MiB | 1 GiB |
|---|---|---|---|---|
| 8 pushes with a header of 16 MiB and 246,000 tensors | Aborted | Refused | Refused | 799 |
| The same with names of 1,024 bytes | Aborted | Refused | Refused | 392 |
| 24 deltas with nearly the largest admitted header, and a restart | Not run | 43 | 84 | 311 |
| A base and a delta larger than the limit, and 200 stalled downloads | 25 | 25 | 28 | 28 |
| An archive of 127 MiB | Aborted | Refused | Refused | 141 |
| 200 JSON bodies of 4 MiB | Aborted | 35 | 62 | 147 |
| 200 reads of 1,024 annotations of the largest size | 42 | 24 | 18 | 16 |
| 200 listings of 1,000 pins or 600 channels | 19 | 20 | 20 | 20 |
| 200 uploads that lack their last byte | 87 | 57 | 90 | 163 |
| 2,100 connections with 32 KB of headers | Aborted | 47 | 80 | 137 |
| 1,600 waits | Not run | 28 | 52 | 79 |
| 1,600 unread streams of a pool and of a channel, then 200 each of manifests, listings, audits, diffs and variants | Aborted | 80 | 105 | 339 |

The last row has 5,000 contributions, and 20,000 with 1 GiB. The limits on names, labels and policies bound kilobytes, and were not run. The last two columns
precede the budget of variants. [Several of these loads at once](bugs/simultaneous-limits-exhaust-memory.md) can still end a node.
