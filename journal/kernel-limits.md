# The limits of the kernels

## Problem

In [`train-local`](training-load-design.md), verifying a chained checkpoint of 250 million elements took 0.75 CPU s, encoding it 0.74 s, and an owner's stripes 0.29 s a write. The budgets are about half of each.
[Sparse updates](sparse-merge-updates.md) were suspected of slowing retractions and 8 threads. **The changes here gain 0 to 9% on one thread and up to 22% on 8, so those budgets are still missed.**

Times are nanoseconds for each element, from the examples `time_chains` and `time_merges` of `crates/codec`, on an otherwise idle AMD EPYC (Zen 3) with AVX2. Each is the median of 3 alternating runs.
One-thread variants ran 6 or 8 at once, and one run in three was up to 55% slower. Nothing was timed with AVX-512.

## The roofline

Bounds come from the loops' instructions at 4 a cycle and 3 GHz. The measured parts are profile shares and differences between cases, so they are approximate.

| Part | Bound | Measured |
|---|---|---|
| BLAKE3 of 4 bytes: 1,070 vector operations for 512 bytes | 0.70 | 1.1 |
| A link with steps of 1e-5: about 340 instructions for 64 elements | 0.44 | 0.53 |
| Reading the base, subtracting, the check of container 3, and the frame's checksum | 0.45 | 0.6 |
| The threshold and the norm | 0.25 | 0.35 |
| **Verifying with one link,** which decodes two | 2.3 | 3.2 |
| Expanding an adapter of rank 64 | 2.7 | 2.7 |

So these formats allow at most another 30%, spread over a dozen loops. A larger gain must come from shorter chains, or from fewer nodes that verify.

A model of 4 GB, in one run:

| | Encode | With 1 link | Verify | With 1 link |
|---|---|---|---|---|
| 1 thread | 2.22 | 2.68 | 3.06 | 3.59 |
| 8 threads | 0.40 | 0.52 | 0.41 | 0.50 |

## The engine

`ties` with 40 contributions. The first column is the mean of 2 runs on another machine of that kind. In it `c7e53012` took 3.65, 4.88, 5.23, 4.84, 4.18, and on 8 threads 1.37, 1.17 and 1.38.

| Case | `64031bfa` | `c7e53012` | Now | Without the overlap; the idle buffers |
|---|---|---|---|---|
| Replace a checkpoint of deviation 1e-5 | 6.52 | 3.58 | 3.67 | 3.70 |
| Of 6e-5 | 6.90 | 4.77 | 4.64 | 4.83 |
| An adapter of rank 16 | 5.59 | 5.16 | 5.10 | 5.32 |
| Retract a checkpoint | 4.56 | 4.61 (4.57 to 4.76) | 4.22 (4.21 to 4.29) | 4.60 |
| Retract an adapter | 3.99 | 4.19 | 3.96 | 4.12 |
| 8 threads: replace a checkpoint of 6e-5 | 1.20 | 1.27 (1.23 to 1.32) | 1.11 (1.10 to 1.13) | 1.28 |
| An adapter of rank 16 | 1.05 | 1.19 | 1.17 | 1.24 |
| Retract a checkpoint | 0.90 | 1.25 (1.23 to 1.27) | 0.98 (0.96 to 1.07) | 1.21 |

Sparse updates and chains together had made a checkpoint's replacement 18 to 45% faster, and 8 threads up to 50% slower.

- **Idle buffers.** Each pass starts its threads, and each thread mapped and unmapped the decoder's buffers, which chains had multiplied. They now outlive it.
  Adapters and retractions on 8 threads remain about 10% slower than at `64031bfa`, for a cause that I have not found.
- **The overlap.** The update waits for memory, and finalizing for arithmetic. A batch is now finalized right after its last update, and that loop prefetches the next batch's quads. I expected 20%.

## The codec

Tunstall words are loaded before any is stored, raw bits have one bounds check for each block, the encoder selects no class in memory, and a threshold of 0 is only counted.
Together they gain 0 to 10%, mostly inside the noise: verifying with steps of 3e-5 went from 2.98 to 2.80, and with 4 links nothing changed. They were not timed one by one.

The encoder's threads took fixed turns, so the slowest one paced all. That is my explanation of its factor of 5.3 above, where verification has 7.3. A free thread now takes the next batch. This change was not timed.
Batches of large payloads are 4 times as long, since wake-ups were 5% of the client's profile in `train`. The table above includes that.

## What failed

| Attempt | Result |
|---|---|
| Listing the changes of a frame with under 1 in 7, and coding only those with the vector loops | I estimated 80 instructions a block instead of 144. Decoding 4 links with steps of 1e-5 took 4.14 instead of 3.33. With 3e-6 it took 2.68 instead of 2.78 |
| Mapping the base, estimated by copying it from memory without a system call | At most 0.1 of 2.6, which does not justify a handler of SIGBUS |
| Reading the base into a buffer with the file's alignment, modulo 64 or 4,096 | No change |
| One frame's buffers instead of four while verifying, to stay in the L2 cache | No change |
| Prefetching a line of each page of the next batch's sums, for the TLB | No change |
| Finalizing in two loops with shorter dependency chains | No change by itself. It stays because the overlap was timed with it |
