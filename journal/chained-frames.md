# Chained frames

## Problem

On [`train-local`](training-load.md), clients sent 2.45 times the entropy of their pushes, because each checkpoint was a difference from the base. Encoding against the slot's previous
payload removes most of that, but creates two new problems. A read must decode every link of a chain, and a frame of container 2 took about 1 ns for each element. And a link has as
little as 0.05 bits an element, which is 100 bytes a frame: too few for a Huffman table, and for 15 bytes of prefix, checksum and index.

## What a link refers to

A node may hold the reference payload as canonical bytes, factors, a difference or a chain, and rebases it at any time. So a reference element is a function of canonical values: the base plus the
delta in F32, rounded to the checkpoint's dtype. Computed that way, each link would pass through F32.

| Option | Result |
|---|---|
| Trust that a link's stored checkpoint is that sum | Wrong. `c - base` is inexact if `c` is 2^16 times smaller, and loses the sign of a zero. A payload could then verify on one node and be unreadable on another |
| Check each link's checkpoint in 16 bits, and else take the F32 path | Right, but 6% of a link's profile |
| **Make it a rule of container 3, checked when the frame is decoded for itself** | Chosen. Every payload is verified, so links need no check. A first link in container 2 keeps it |

A property test encodes and decodes runs with zeros, subnormals, infinities, changing dtypes and missing tensors against every form of the reference. It fails if the 16-bit check is weakened.
Only the last link's checksum is computed. After a mismatch, each payload of the chain is decoded alone from verified chunks, which names the damaged file.

## The coding of residuals

The reference's exponent has to be the context: without it, the entropy of a real fine-tune is 2.04 bits instead of 1.47. That excludes a plain list of gaps and values, the only coding whose time follows the
changes alone. I also rejected, on paper, a vector ANS (a gather for each element) and sorting a frame by exponent (more than a whole link).

Bitmaps make the context cheap. Three comparisons give a block's four classes as 64-bit masks, and `pdep` places each class's flags. Flags use static Tunstall codes, where a byte is one
independent lookup. With 256 words those lose, by the asymptotic formula, 5 to 9% below a probability of 0.1, so rarer flags are Rice-coded gaps. The count of ones selects the code, and replaces both a table and a size.

Times the entropy, for Gaussian steps after a first update 5 times as large, from `a_successor_costs_little_more_than_its_entropy`. Each row adds to the one above.

| Entropy in bits | 0.05 | 0.07 | 0.21 | 0.63 | 1.3 | 2.4 | 4.5 |
|---|---|---|---|---|---|---|---|
| Two fixed classes below the pivot, and two split at the median change | | 1.49 | 1.22 | 1.10 | 1.06 | 1.05 | 1.06 |
| Two boundaries chosen by their estimated size, and gamma-coded counts | 1.27 | 1.21 | 1.12 | 1.08 | 1.06 | 1.07 | 1.06 |
| **One stream of high flags instead of two, and escapes as their own list**, for speed | 1.28 | 1.24 | 1.14 | 1.10 | 1.10 | 1.08 | 1.07 |

The aim of 1.15 is missed below 0.2 bits. About 15 bytes of each frame are sizes, the checksum, parameters and counts, although container 3 halves the checksum and stores sizes as varints. Longer frames would
remove that, but a merge reads by tile. A fifth class would save 2% of the flags.

Real weights do better than the generated ones that the coding was tuned on: [1.02 to 1.09](../docs/internals/encodings.md#sizes), for the start of the embedding and three layers of SmolLM2-135M-Instruct.
Bitmaps lose to container 2's split residuals when nearly every element changes by many units: 7.7 bits against 7.3, and 12.4 against 10.9 for an update two thirds as large as the weights.
F32 checkpoints keep their byte planes: a step of 1e-5 takes 15.8 bits for an entropy of 14.9, and 18.8 against a base 8 steps' lengths away.

## Speed

[The manual](../docs/internals/encodings.md#the-time-of-a-chain) has the times, from an idle AMD EPYC with AVX2. Runs of one build differed by up to 45%. AVX-512 was tested, but not timed on an idle machine.

| Nanoseconds for each element of a link, as the median of 3 runs | Steps of 1e-6 | 1e-5 | 9e-5 |
|---|---|---|---|
| The first bitmaps, in `3c1d1580` | 0.53 | 1.09 | 1.12 |
| **Differences of bits instead of ordinals, escapes as a list, no check for each link, and one load for several words of raw bits** | 0.32 | 0.55 | 0.85 |

Those four changes were timed together. A replacement reads the old and then the new payload of a tile, and the thread keeps each frame's base and checkpoint. With one link, both take 2.15 ns instead of 1.27 + 1.78.

| Step | Bound | Measured |
|---|---|---|
| A link at 1e-5: about 290 instructions for 64 elements, at 4 a cycle and 3 GHz | 0.38 | 0.55 |
| Verifying without a link: BLAKE3 and the base's copy, estimated from the profile | 1.4 | 2.8 |
| Encoding against one link: the goal was 1.0 | | 2.95 |

So a link's time does not follow its changes: classifying the references and placing the flags is half of a sparse link, whatever changed. Only the last step visits just the changed elements, below one in 24.
The encoder misses its goal threefold. It copies two files from the page cache, decodes its reference, computes and hashes the F32 deltas, and writes the flags, of which none is much over a quarter.
Mapping the base instead of copying it [would gain little](kernel-limits.md#what-failed). Without BMI2, a link took 2.9 ns, before the portable loops skipped zeros.

## Adapters are not chained

Factors are no function of a payload's canonical values. [That entry](unchained-adapters.md) has the options.

## Wrong guesses

- I expected changes at every exponent. A run starts on BF16 values, so a large weight does not change until the whole update reaches half its spacing. The last class is then empty, and its boundary matters.
- A sample of a fifth of the frame chained some frames of an unrelated checkpoint with few changes, which made it depend on its reference. The sample now grows until it has seen about 200 changes.
- Without link-time optimization, an 8-byte `copy_from_slice` in the bit writer was a call of `memmove`.
- The Tunstall encoder waits for its tables, which each frame evicts from the L1 cache. Steps of 4 bytes over 9 flags, instead of 8 over 10, saved only about a tenth of writing the flags, relative to the checksum in the same profile.
- Passing the decoder's checkpoint to the encoder, so that a rebase need not recover it, saved 4% of the rebase's profile. It was not kept.
