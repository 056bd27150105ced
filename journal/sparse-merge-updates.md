# Sparse updates of the sums

## Problem

Under [the training load](training-load.md), the owner of 31 million elements took 0.3 to 1 CPU s for one replacement, against a budget of
0.12 s, or 3.9 ns an element. The engine streamed all sums three times: to subtract, to add and to finalize. With the weights 0.3, 1 and 2.5
they had 24 bytes an element. Yet `ties` at 0.2 drops 80% of each delta, and a run's next checkpoint repeats most of the rest.

`crates/codec/examples/time_merges.rs` times this case. *Loaded* figures are profile shares from a shared machine with AVX-512, with the
engine limited to AVX2. Its times varied by a factor of two, so BLAKE3's share served as the unit.

## Design

- **Quads.** The planes are interleaved by four elements, so the sums of a quad of `ties` are one cache line and two AVX2 vectors. One pass
  compares the two trimmed deltas and gives a bitmap of quads. A table turns it into a list, by which one loop prefetches, subtracts and adds.
  A change of 3%, 12% or 25% of independent elements touches 11%, 40% or 68% of the quads. With separate planes it would touch 22%, 64% or 90% of the lines.
- **Pairs.** The engine knows no slots. It pairs a removal with an addition of the same weight: the one that is chained to it, or else the one
  with the nearest largest magnitude. A wrong pair only costs time.
- **The previous output.** Only the quads whose sums changed are finalized, unless the scale changed or the recipe has masks. Their base elements
  are gathered, so the rounding loops stay dense. The output adds 2 bytes to 16 for BF16.
- **Decimal weights.** The f32 nearest to 0.3 is an odd multiple of 2^-24, so a sum of 40 weights had 30 bits, which did not fit beside the terms.
  But 1,000 times a weight is a whole number plus a tiny error, and each part has a large divisor. Two bit fields hold them in 15 bits.
  The code depends on the sum alone, so a tile still converts between layouts without reading a delta.
- **DARE** selects each element's rotation while it finalizes. It used to zero and fill a second copy of the tile's sums.

| Option, not built | Why not |
|---|---|
| A list of elements instead of quads | It touches the same lines. I estimated 15 cycles for each changed element against 20 for each changed quad, and a density of 1 would be three times slower. |
| A bit field for each distinct weight | A sum of weights does not tell its fields, so a tile could not return from a wider layout. |
| One dense loop that subtracts, adds and finalizes | It still moves 32 to 48 bytes an element, and 16 nodes of one machine share the memory's bandwidth. |
| Keeping the trimmed deltas in memory | 40 of them are larger than the sums. A chained payload decodes its predecessor anyway. |
| Mapping the base | [Measured before](merge-engine.md#what-failed). Its copy and checksum are 5% of an adapter's replacement (loaded). |

In single runs of `train-local` on an idle machine with AVX2, a node's stripe thread took 62 CPU s for 60 writes at `64031bfa`, 22 at `24aae5dc` and 17.2 at
`c2a065e0`. That is 0.29 s a write, so **the budget is missed**. These figures include encoding the patches, and the gains of fewer versions and of a faster
decoder.

`time_merges` ran at `59794d88` and `c171cc10` on a 32-core AMD EPYC with AVX2, three times each, with 8 configurations at once. Cells are ns an element for `ties`, as the
median and range of the runs. A run is the slower of two samples. The later commit also has chained payloads and another decoder, so no change has a time of its own.

| Case | Before | After |
|---|---|---|
| Replace a checkpoint of deviation 6e-5 | 7.2 (7.0 to 7.7) | 5.6 (5.3 to 9.4) |
| The same on 8 threads | 1.7 (1.3 to 2.3) | 2.3 (1.9 to 3.1) |
| Replace an adapter of rank 2 | 4.6 (4.6 to 5.0) | 4.8 (4.6 to 6.3) |
| Of rank 16 | 6.3 (5.8 to 8.7) | 6.3 (6.0 to 10.3) |
| Of rank 64 | 10.6 (10.4 to 14.1) | 11.2 (10.7 to 21.3) |
| Retract a checkpoint | 5.0 (5.0 to 6.8) | 7.1 (5.3 to 9.5) |
| Four replacements at once | 19.2 (18.7 to 19.4) | 17.0 (14.6 to 25.1) |
| First merge of 40 | 114 (111 to 186) | 90 (74 to 92) |

**Only the first merge is faster beyond the noise.** Adapters gain nothing, and a retraction and 8 threads may be slower. I had expected a factor of two.
On this CPU the dense loops were evidently not bound by memory, so touching 60 to 70% of the quads through lists saves nothing. The certain gain is a quarter less memory.
`task_arithmetic` and `average` gained nothing either. Still to be measured: a dense loop above some share of changed quads, and 16 processes at once.

## Copies of the sums

Every version with two additions [copied all sums](bugs/late-retraction-undoes-burst.md) into new pages, in shared merges too. I found that by reading the
node, since the benchmark makes no copy. It is 16 bytes an element of page faults and copying, which I estimate at two replacements, and it would have displaced the outputs.
Now a burst is copied if it costs more than 4 dense deltas, where each 64 of an adapter's rank count as one more. A retraction that cancels a smaller one subtracts it again.

## Adapters

The product of two f32 values has 48 significant bits and an exponent within ±300, so it is exact in f64, and a fused multiply-add gives the
bits of the separate operations. The expansion already used it. The ban in `crates/merge/clippy.toml` covers the scalar methods of that crate.
Its loop has 12 multiply-adds and 2 conversions for each rank, so the roofline of AVX2 is rank / 8 cycles an element: 2.7 ns at rank 64 and 3 GHz.
A replacement expands two adapters, so **no replacement above rank 16 can meet the budget with AVX2.**

Skipping trimmed elements was not built. A filter in 16-bit integers followed by exact dot products for a fifth of the elements came to 7 cycles
on paper, against 8 at rank 64. Bounds from the norms of rows and columns exclude elements only at ranks that are cheap anyway.

## The threshold scan

The pass over a piece now finds the largest magnitude too, and compares only the values inside the bracket with its bounds. It takes 0.42 to 0.45 of
BLAKE3's time (loaded, AVX-512 for both), so it is not yet a small fraction. Its gain with LTO was not measured separately.

## What failed

| Attempt (loaded) | Result |
|---|---|
| Prefetching into the L2 cache instead of L1 | The update's share stayed at 30 to 33%. |
| One unsigned comparison in the scan instead of two signed ones | 0.41 of BLAKE3's time before, 0.45 after. It stays for its shorter code path. |
| Finalizing in place | The compiler made it a masked store again. It now writes to a second buffer. |

My first profiles were of a build without LTO, in which `zip` over an array of vectors is a call inside the loop. I took that for the cost of the kernels. The
inner loops now use indexes, which do not depend on it.

## Since then

[A later round](kernel-limits.md) has quieter times. It found the cause of the loss on 8 threads, and overlaps the update with finalizing.
