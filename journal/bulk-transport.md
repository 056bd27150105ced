# The transport's CPU time per byte

## Problem

`spread` cost 3.3 CPU seconds per delivered GB, and the sum of the necessary steps is about 1.75. rustls reads 4 KiB for
each system call, writes at most 64 KiB, and every chunk went to a blocking thread and back at both ends.

## Threads and buffer sizes

One 50 MB payload to 32 nodes on 8 cores, median of 3 or 4 samples. Each pair of columns is from one machine.

| Change | Seconds before | After | CPU s/GB before | After | Kept |
|---|---|---|---|---|---|
| Own threads for bulk connections, 128 KiB reads, one write for each chunk: idle machine | 0.698 | 0.707 | 3.26 | 2.91 | Yes |
| The same on an overloaded machine | 1.88 | 1.32 | 4.77 | 3.64 | |
| Announcements of chunks batched for 5 ms (commit `53cc875`) | 0.733 | 0.714 | 3.25 | 3.30 | No |
| Batched for 20 ms, and no early writeback | 0.733 | 0.700 | 3.25 | 3.19 | No |
| Windows of 32 chunks, and 8 for seeding | 0.714 | 0.744 | 3.30 | 3.39 | No |
| mimalloc; the probed floor also rose, from 1.74 to 2.16, so this run was disturbed | 0.707 | 0.996 | 2.91 | 4.22 | No |

The three parts of the first change were not measured apart. It also isolates messages: a disk that stalls a write blocks
a bulk thread, never the thread that answers probes. That is why chunks are not simply written on the main runtime.

Batching announcements was a wrong guess. In a profile, the control connections' system calls cost about 40% as much as the
bulk threads' own. But most announcements are followed at once by a request on the same link, which probably flushes
the batch, and each chunk still needs its request. The protocol
now batches both.

## Wakeups

A third of the CPU time was on the message thread. A trace counted, for each delivered chunk, 2.5 writes and 2.2 reads of
messages, 0.6 `futex` calls and 3.2 context switches. The message thread was woken while the bulk thread still held the
state machine's lock, and a message cost about 90 µs, spread thinly over hundreds of functions. That suggests cache and
TLB misses after each switch; the machine has no hardware counters to confirm it.

The machine was overloaded, and the probed floor varied from 0.76 to 1.71 s/GB between runs. So the tables use two
steadier measures: context switches for each delivered chunk, and **relative cost**, which is all `perf` samples of the
transfer divided by those in BLAKE3 and AES-GCM on the bulk threads. Two runs of one build gave 7.07 and 6.91, but a later
one 5.93, so only the rows of one series compare. Each figure is one run of 3 samples, built without LTO.

| Change, 50 MB to 32 nodes on 8 cores | Switches before | After | Relative cost before | After | Kept |
|---|---|---|---|---|---|
| rustls's unbuffered API, reused buffers, and wakeups after the unlock | 3.38 | 3.37 | | | Yes |
| Chunks that arrive together are one batch of events, at most 5 ms old | 2.48 | 2.08 | 8.29 | 6.91 | Yes |
| `SCHED_BATCH` for the bulk threads | 2.08 | 2.27 | 6.91 | 6.71 | No |
| The same, repeated | 1.93 | 2.45 | 5.93 | 6.31 | |
| With `SCHED_BATCH`, batches up to 20 ms old | 2.27 | 2.00 | 6.71 | 6.38 | No |
| All kept changes, against commit `eaa6596` | 2.69 | 1.93 | 6.47 | 5.93 | |

The first row was expected to save a tenth, and showed no gain above the noise: 2.48 against 2.59 CPU s/GB. `memmove` stayed
at 4%, because the unbuffered API of rustls 0.23 still copies each record twice in each direction. It stayed because the
other changes need it: a connection's task now knows how many bytes it waits for, and handles whole frames from one
buffer. Its three parts were not measured apart. The "before" of the second row delivers each chunk at once but still
spawns the batch's task, so it overstates that row's gain.

A batch never waits for a timer: it ends when the bulk thread runs out of work. The 20 ms limit was rejected because it
would delay forwarding at every hop of a busy fleet, for a gain near the noise.

With 50 MB to 8 nodes of one core each on plain loopback, the kept changes cut the switches from 4.0 to 2.4. The CPU time
stayed within the noise: 1.83 and 1.93 s/GB, against 1.91 and 1.82 before. With 32 nodes it was 2.10 against 2.21 s/GB, and the time
0.78 s (0.58 to 0.84) against libtorrent's 1.40 s in the same run, on a busy machine.

### Packets

On loopback a chunk arrives at once, and on a network in many packets, each of which can wake the receiver. Once a
chunk's header is in, `SO_RCVLOWAT` now holds the wakeup back until the chunk is nearly complete. Measured with 20 MB to 8
nodes of one core each (`--pin-nodes`), on a loopback device with an MTU of 1,500, 16 KiB segments and a shared 3 Gbit/s:

| | Switches | CPU s/GB | Relative cost | Seconds |
|---|---|---|---|---|
| Commit `eaa6596` | 14.6 | 11.2 | 19.6 | 0.464 |
| Without `SO_RCVLOWAT` | 11.8 | 12.0 | 20.0 | 0.487 |
| With it (kept) | 6.0 | 9.9 | 17.0 | 0.509 |

The link limits this run, and the time rose by 4 to 10%. That may be the cost of decrypting a chunk only after its last
packet; one run each does not settle it. It stayed because one-core machines are limited by CPU time.

## What remains

Shares of the samples for 50 MB to 32 nodes:

| Threads | Share | Largest items |
|---|---|---|
| Bulk, kernel | 43% | Copies 9%, and the rest of TCP, page allocation, ext4's buffer heads and wakeups |
| Bulk, user | 32% | AES-GCM 9%, BLAKE3 8%, `memmove` 4% |
| Messages | 25% | Wakeups and switches 5%; nothing else reaches 1% |

In the first profile, the steps that the floor counts were 39% of the samples, at 1.2 times their probed cost or more: the
probes reuse one buffer in the L2 cache, while four nodes share each core here. So 1.2 times the floor leaves nothing for
messages, and is out of reach with chunks of 256 KiB.

| Not built | Most it could save | Why not |
|---|---|---|
| An own TLS record layer on extracted secrets | 4% | It would be hand-written cryptographic framing |
| Kernel TLS with `sendfile` | 8% | The test machine's kernel lacks it |
| Serving a received chunk from memory | 2% | The copy remains, and receiving would write to cold buffers |
| Cached file handles | 3% | Writes open the partial name, which keeps them off a durable file |
| Announcements and requests on the bulk connection | 25% | They would queue behind chunks, and could overtake their offer |
