# The incremental engine: accumulators, checkpoints and optimizations

## Problem

The baseline merged the whole set for every version. With 256 KB deltas a write took 40 to 90 ms at 100 live, and seconds
at 1,000. [merge-arithmetic.md](merge-arithmetic.md) explains why exact sums can be updated instead. Figures marked *idle*
are from the AVX2 machine of [the merge benchmarks](earlier-benchmarks.md#merge-benchmarks), and *loaded* from a shared one with AVX-512, where only large
differences mean anything.

## Layout

A tile has planes of i64, one for each kind of sum, and i128 planes only while an oversized addend is live. Whether a
batch is oversized depends on its values and a fixed capacity alone, so a subtraction goes where the addition went.

| Option, not built | Why not |
|---|---|
| Promote a whole tile to i128 | One exploded delta would put every other delta on the scalar path. |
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
| A checksum (then CRC-64) instead of BLAKE3 for reads after the first, GB/s (loaded) | 6.8 | 36.5; XXH3 gave 30.7 |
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

## Second round: explicit SIMD, XXH3, packed weights and a gradual build

A profile of one `ties` update had 44% in two loops that the compiler had vectorized badly. All figures are from the
loaded AVX-512 machine, on one thread with cold caches, and with the engine's loops limited to AVX2 unless stated.
BLAKE3 and CRC-64 still used AVX-512. The same binary varied by a factor of 1.7 between runs, so a gain below 20% is
not established.

| Change | Measured | Without | With |
|---|---|---|---|
| Explicit SIMD for selecting, summing and finalizing | Addition at 24 live, ms: `rotate`, `ties`, `redraw` | 32, 17.3, 62 | 24, 16.0, 62 |
| The PRF in a loop of its own, four vectors interleaved | The loops alone, ms per 10 MB: AVX2, AVX-512 | 1.17, 0.64 | 0.86, 0.50 |
| XXH3 instead of CRC-64 | ms per 800 MB: with the CRC's AVX-512 code disabled, and enabled | 70, 21 | 22, 22 |
| Bisections that stop at the rank, and one loop for the bracket | Addition less retraction of `ties`, ms | 5.1 | 4.5 |
| Trimming during the scan instead of reading again | The same | 4.5 | 3.4 |
| Packed weights, 24 bytes instead of 32 | Fastest of 60 additions of `ties`, ms: AVX2, AVX-512 | 13.2, 12.6 | 13.1, 11.4 |
| A build spread over 8 versions | Slowest version while `dare_linear` grows from 80 to 91, ms | 639 with its scans | 232; 186 at 80 live |

Packed weights stay for their memory and checkpoint size, since their gain in time is within the noise. The earlier
objection was that leaving the 32-bit range needs a new layout. A tile now splits the plane from its own content.

Together, as the median of each alternating run in ms:

| Update | Before | After |
|---|---|---|
| `ties`, 79 live, addition | 22.9, 23.5, 16.5 | 18.3, 21.9, 18.3 |
| The same with AVX-512 | 13.5, 22.0, 22.1 | 19.2, 12.1, 18.6 |
| `ties`, 79 live, retraction | 15.4, 17.5, 11.4 | 12.6, 15.6, 12.9 |
| `dare_linear` redrawn, 79 live | 322, 305, 294 | 293, 287, 171 |
| The same with AVX-512 | 220, 217, 216 | 203, 217, 227 |
| `dare_ties` redrawn, 79 live | 269, 279 | 247, 392 |
| `average`, `dare_linear` and `dare_ties`, 81 live, one run | 15.7, 42, 63 | 13.2, 27, 36 |

A merge of 32 x 50 MB went from 4.7 to 6.1 GB/s for `average` and from 2.8 to 3.8 for `dare_linear`, both indexed, and
from 1.0 to 2.0 for the first merge of `ties`. With AVX-512 that is 0.75, 18 and 58 times mergekit's functions in the
same run; the last is for 32 x 10 MB.

### What failed

| Attempt | Result |
|---|---|
| Mapping payloads instead of `pread`, ms to read and checksum 800 MB | `pread` 63. Mapped with page faults 76, with `MADV_POPULATE_READ` 100, of which 47 are the page tables alone. Windows of 2 MiB and 256 KiB: 105 and 126. Mappings that stay open: 56, which does not justify a SIGBUS handler. |
| Updating only the 20% of `ties` that a delta keeps, in 32-byte records with a cached output | A model of its memory accesses took 6.6 ms against 4.9 for streaming all four planes. It won only with huge pages, 3.0 against 4.2. |
| Huge pages for accumulators | 4.2 ms against 4.9 for each pass, but touching them first took 307 ms against 62. |
| Prefetching the next tile while one is finalized | It moved time from one loop to the other. The fastest update stayed at 15 ms. |
| Padding planes against 4 KiB aliasing | No change. |
| Several deltas for each load of the sums | Not built: the loop takes 0.29 ms per 10 MB with its sums in L1 or in L2, so arithmetic limits it. |
| Partial sums in f64 | Not built: an addition to a running sum rounds a tie by the parity of that sum, not of the term. |
| The PRF in the loop of the sums | No faster than the compiler's two loops, also when unrolled four times. |
| CRC-32C | 18 ms per 800 MB with AVX-512 and 49 without, for half the bits. |
| Tiles of 32 to 256 KiB | No difference beyond the noise. |

A release build without LTO and with many codegen units does not inline the loops' iterators, and redraws up to eight
times slower. It made the first comparison useless.

[A third round](sparse-merge-updates.md) built sparse updates in another form.

### What limits it now

- `redraw` is limited by arithmetic: the PRF and the sum are 26 vector instructions for each vector of elements, and 44%
  of the profile. The copy out of the page cache is 20% and XXH3 17%. They run one after another, and in isolation add
  up to 130 ms for 79 deltas with AVX2, or 100 with AVX-512.
- `average` spends 63 ms on the copy and the checksum of each 800 MB, which is 12.7 GB/s before any sum. Twice mergekit's
  rate is 17.6.
- In a retraction of `ties`, the accumulators' two loops are about half of the time. The rest is the model's BLAKE3 hash,
  the copies and the checksums. An addition also verifies its delta with BLAKE3, although the transfer already did. That
  would go only if the store kept block checksums from the moment of receipt.
