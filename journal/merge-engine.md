# The incremental engine: accumulators, checkpoints and optimizations

## Problem

The baseline merged the whole set for every version. With 256 KB deltas a write took 40 to 90 ms at 100 live, and seconds
at 1,000. [merge-arithmetic.md](merge-arithmetic.md) explains why exact sums can be updated instead. Figures marked *idle*
are from the AVX2 machine of `docs/benchmarks/merge.md`, and *loaded* from a shared one with AVX-512, where only large
differences mean anything.

## Layout

A tile has planes of i64, one for each kind of sum, and i128 planes only while an oversized addend is live. Whether a
batch is oversized depends on its values and a fixed capacity alone, so a subtraction goes where the addition went.

| Option, not built | Why not |
|---|---|
| Promote a whole tile to i128 | One exploded delta would put every other delta on the scalar path. |
| 32-bit weights for `ties`, 24 bytes instead of 32 | A weight of 0.3 has a unit of 2^-25, so 32 bits end at a total weight of 128, and crossing that needs a new layout. It would save at most a quarter of the accumulator traffic, and is the next thing to try. |
| Accumulators in a mapped file, updated in place | Every write dirties 8 times the model, which a 200 MB/s disk cannot absorb, and a kill leaves sums of no set. |

## Checkpoints

Each tile carries the set that it describes. That one choice replaced three mechanisms: a failed merge needs no rollback,
a checkpoint needs no snapshot of memory and may mix sets, and a tile beyond the memory limit is the checkpoint plus the
changes since, so publishing never writes accumulators. Aborting a checkpoint when a merge arrives would starve it under
load, and a global lock would delay the merge. A restart with five pools of 1,000 live takes 0.23 s against 2.07 s.

## Each optimization's own gain

Milliseconds for one addition of 10 MB on one thread, unless stated.

| Change | Without | With |
|---|---|---|
| Accumulators: `ties` with 81 live, against building them (idle) | 1,133 | 24 |
| CRC-64 instead of BLAKE3 for reads after the first, GB/s (loaded) | 6.8 | 36.5; XXH3 gave 30.7 |
| Keeping a delta's scan: a retraction of `ties`, against an addition (idle) | 24 | 16 |
| AVX2 instead of SSE4.2: `ties`, `rotate`, `redraw` with 24 live (idle) | 26, 44, 111 | 23, 29, 87 |
| Default tiles instead of 16 KiB, the same three (idle) | 25, 28, 111 | 23, 29, 87; 256 KiB gave 24, 28, 84 |
| 8 threads, the same three (idle) | 23, 29, 87 | 8.8, 8.2, 19 |
| Overwriting the model file, the same three (idle) | 24.5, 27.5, 86 | 23.2, 28.7, 87 |
| Inlining the election, one loop for four planes, and a padded bisection, together: `ties` (loaded) | 42 | 17 |
| Drawing and applying the mask in one loop: `redraw` with 32 live (loaded) | 122 | 65, partly noise |

Wrong guesses:

- Overwriting cached pages ran at 36 GB/s against 4.6 for a new file in a probe, but gains nothing measurable in the
  engine on the idle machine. It stays for the file creation and deletion that it saves, which is unproven.
- Tile size hardly matters above 64 KiB.
- The compiler did not inline one closure of the election, which left the finalizing of `ties` scalar.
- The tuning machine had AVX-512, and hid that the finalizing loop used a masked store with AVX2. On the AVX2 machine
  `average` took 21 ms against 24 for `ties`, with a quarter of the sums. The store is the suspect and is now
  unconditional, but the published figures predate that and its gain is not measured.
- A thread inherits its creator's niceness, so merges that started each other sank to 19.

Payloads are read with `pread`, not mapped: a mapped byte can change between its check and its use, and an I/O error
would kill the process. That copy was half of the profile of `redraw`.
