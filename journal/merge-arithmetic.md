# Merge arithmetic

## Problem

Two nodes with one set digest must produce the same bytes, whatever their CPU, thread count or
history. A write should also cost the same at 25,000 live contributions as at 100, which needs a
sum that can be updated in any order and undone. The bytes of a spec version can never change, so
the definitions have to suit SIMD kernels and accumulators that the first implementation lacks.

Timings are from one shared 32-core AMD EPYC (AVX-512) under heavy unrelated load, with throwaway
programs that are not in the repository. Each is a median of 3 (of 5 for the PRF), and a range
spans two such runs. They rank the options; they are not benchmarks.

## The sum

300 heavy-tailed deltas of 2^20 f32 elements, tiled, on one thread. The sums have an RMS of 1.3e-2.

| Option | Default target (SSE2) | AVX-512 | RMS error against an f64 sum |
|---|---|---|---|
| f32 in contribution id order | 8.3 to 12.2 GB/s | 10.3 GB/s | 4.1e-9 |
| Multiples of 2^-42 in i64 | 5.8 to 6.1 GB/s | 6.3 to 6.6 GB/s | 3.3e-10, the error of the final rounding to f32 |
| The same in i128, by `round_ties_even` and a cast | 0.3 GB/s | 0.6 to 0.7 GB/s | The same integers |

An f32 sum in canonical order is deterministic, and 1.4 to 2 times as fast for one pass. It loses a
factor of 12 in accuracy and, decisively, every shortcut:

| Shortcut on the f32 sum | Elements that differ from the canonical fold |
|---|---|
| Shuffle the deltas, as a parallel reduction does | 93.2% |
| Add last a delta whose id sorts in the middle | 76.5% |
| Retract that delta by subtraction | 76.5% |
| Add and then subtract a delta of values near 1e15 | 100.00% |

So each write would have to refold the whole set. At 25,000 live deltas of 10 MB that is 250 GB, or
25 s at 10 GB/s, where an exact sum reads one delta. **Chosen: the exact integer sum.**

i128 everywhere is 10 to 20 times slower than i64, so it is only the fallback. A batch of terms goes
to the i64 sums when its largest is at most `min(2^50, i64::MAX / contribution_count)`: values up to
256 at weight 1, or up to 84 with 25,000 contributions. That test needs no per-element state. On the
i64 path a term is rounded by adding 1.5 * 2^52 and subtracting the bit patterns, because SSE2 and
AVX2 have no vector conversion from f64 to i64.

The price is an absolute resolution: a term of at most 2^-43 (1.1e-13) counts as zero.

## Finalizing

Nanoseconds per element in the L1 cache, from an i64 sum to an f32 result:

| Sequence | Default target | AVX-512 |
|---|---|---|
| Multiply by one precomputed scale | 0.44 to 0.45 | 0.09 to 0.15 |
| One division | 0.57 to 0.64 | 0.18 to 0.20 |
| Multiply by lambda, divide by density, divide by weight | 1.17 to 1.27 | 0.34 to 0.35 |
| Multiply, after an `i128 as f64` cast | 4.5 to 5.6 | 4.9 to 5.7 |

An incremental write finalizes every element once, so this cost is comparable to adding the delta.
The spec folds lambda, the density and the total weight into **one scale**. That adds a few
f64 roundings, 2^29 times finer than the f32 rounding that follows. Only normalized `ties` divides
per element, because its divisor varies.

The sum converts to f64 with one correct rounding. Defining it as `high * 2^64 + low` would suit one
limb layout, but would tie the bytes to that layout. A correctly rounded result is the same for
every representation, and is one instruction for a sum that fits an i64, so the slow cast runs only
for the others.

## The PRF of randomized drop

It is evaluated once per element and contribution, so it must vectorize in 32-bit lanes. Each
candidate ran with 20,000 keys from BLAKE3, 65,536 counters per key, and densities 0.5 and 0.1. The
table gives the worst |z| of the covariance of mask bits; chance alone gives about 3 for *lag* and
about 4.5 for the others.

- *Lag*: between elements at 78 distances, pooled over all keys.
- *Two keys*: between the masks of two independent keys.
- *Related keys*: 2,000 pairs whose first key words differ by 7, compared at a shift of 7. Among
  25,000 contributions, thousands of pairs have first words within one block's length of each other.

A round is: xor the state with its upper half, add a key word, multiply by an odd constant.

| Candidate | ns per element: AVX-512, AVX2, SSE2 | Lag | Two keys | Related keys |
|---|---|---|---|---|
| MurmurHash3's finalizer of `counter + key` | 0.07, 0.17, 0.91 | **86** | 4.2 | **264** |
| 2 rounds | 0.06, 0.13, 0.56 | **351** | **47** | **260** |
| 3 rounds | 0.10, 0.22, 1.12 | 3.6 | 4.2 | **17** |
| 4 rounds | 0.13, 0.31, 1.66 | 3.1 | 4.5 | 4.1 |
| A key-dependent multiplier, then 3 rounds | 0.13, 0.27, 1.80 | 2.9 | 4.6 | 3.7 |
| Philox4x32 with 7 rounds, auto-vectorized | 0.51, 1.07, 1.85 | 2.2 | 4.3 | 4.0 |

The usual one-key mixer gives shifted copies of one stream, as expected; its correlation between
elements was a surprise. Three rounds pass until keys are related. **Chosen: 4 rounds**, with 128 key
bits. The key-dependent multiplier did no better and has weak keys, such as 1. Philox costs nearly
four times as much with AVX-512, and its four outputs per counter would put a lane layout in the spec.

The measured rounds applied the xor after the multiplication. That adds one final xor, which leaves
the upper 16 bits unchanged, so the spec omits it. Those 16 bits also went through `dieharder -a`,
once block after block and once interleaved over 16 keys. Both runs were stopped for time inside
`rgb_lagged_sum`, with 176 results passed, 5 weak and 0 failed. NEON was not measured.

Keys change every 65,536 elements. A 32-bit counter then serves tensors of any length, and the
permutation is never sampled densely enough for its lack of collisions to show in a mask. A
contribution's key is the hash of 64 bytes, one BLAKE3 compression (0.12 to 0.15 µs), which is under 2%
of the block's PRF time with AVX-512. `rotate` draws its offset from 24 bits, so that the product with
`J` fits a 32-bit lane.

## The whole-set merge

`merge_set` is portable Rust, built for the default target. Payloads of 200 F32 tensors were in
memory and not verified, the model was hashed but not stored, and the density was 0.2. GB/s of deltas:

| Set | Threads | `average` | `ties` | `dare_linear` | `dare_ties` |
|---|---|---|---|---|---|
| 32 x 50 MB | 1 | 2.5 to 2.9 | 0.8 | 1.0 to 1.1 | 1.0 |
| 32 x 50 MB | 8 | 18 to 19 | 3.1 to 5.0 | 7.5 to 7.7 | 6.8 to 6.9 |
| 80 x 10 MB | 1 | 2.9 to 3.4 | 0.8 | 1.3 to 1.4 | 1.0 to 1.2 |
| 25,000 x 0.25 MB (2,000 distinct) | 8 | 7.9 to 14 | 3.1 to 4.3 | 5.0 to 7.2 | 3.7 to 6.4 |

One generated BF16 tensor of 4.4 billion elements (8.8 GB) merged on 8 threads with a peak resident
size of 150 MB, and `ties` kept exactly the first 4,356,000,000 of its equal elements at density 0.99.

The known headroom is SIMD beyond SSE2 (the PRF alone is 12 times faster with AVX-512), accumulators,
and the trims of `ties`, which do not depend on the set but are recomputed for every version.
