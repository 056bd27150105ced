# Merge spec 2

## Problem

Spec 1 gave wrong models with exit status 0.

- An average of 40 deltas is mostly below half a BF16 step. On two real fine-tunes with 38 simulated ones, rounding to nearest
  lost over 40% of the perplexity gain.
- `task_arithmetic`, `dare_linear` and `dare_ties` made 34, 7 and 8 variances of a small ResNet negative, and its logits NaN.
- Masks were keyed by tensor name, so `dare_ties` made 49% of the elements of a tied matrix's two copies differ.

## Rounding

Each team's first-order gain, as a fraction of that in an F32 model, for 40 synthetic deltas of about one step on 400,000
elements (`crates/merge/tests/merge/spec_2.rs`):

| | Nearest | Stochastic |
|---|---|---|
| BF16 | 0.19 to 0.21 | 0.94 to 1.05 |
| F16 | 0.21 to 0.22 | 0.94 to 1.08 |

An F32 output would double every model and change its dtype. A dither from the set digest would change elements that no write
touched, and add new noise to every comparison of two versions. So the dither is a fixed pattern of the recipe. It rounds from
the f32 value with 16 bits, which is all that BF16 drops, so that kernel is one addition and one shift.

Milliseconds for one addition or retraction, with 5 million elements, one AVX-512 thread, accumulators in memory and no output
file, in the dev profile on a shared machine. The specs alternated 21 times; median (range):

| | Spec 1 | Spec 2 |
|---|---|---|
| BF16 `average` | 11.6 (10.8-18.2) | 12.1 (11.0-18.8) |
| BF16 `ties` | 18.4 (16.6-23.8) | 18.6 (16.7-24.4) |
| BF16 `dare_linear`, `rotate` | 27.5 (26.0-43.9) | 28.0 (26.2-43.9) |
| F16 `average` | 16.1 (15.5-17.4) | 13.5 (12.8-14.5) |
| F32 `average` | 21.4 (17.4-23.7) | 21.5 (17.3-22.9) |

The first run had BF16 `average` at 54 ms in spec 1 and 16 ms in spec 2, because `bf16::from_f32` branches for each element.
The table is after rounding to nearest became branch-free too, with the same bytes.

## Running statistics

Clamping a variance at 0 would hide the NaN and still normalize wrongly, and copying the base's statistics would not match the
merged weights. A weighted average of valid variances is valid. It divides by the total weight, since a rounded reciprocal can
give a tiny negative value where every team's variance is 0. The sums use the pool's planes, so snapshots keep their layout.

## Tie groups

| Option | Result |
|---|---|
| `tie_word_embeddings` of the config | A config file would affect the bytes, and a plain safetensors base has none |
| Known names | Misses other architectures, and BERT's tied bias |
| All equal tensors | Also ties zero biases and unit norms, whose masks would then be correlated across layers |
| **Equal and not constant** | Chosen. It misses a tied tensor that is constant in the base |

Copying the first member's result would force equality, but discard a head that starts as a copy and is trained separately. So
members share only their masks and dither. A wrong grouping, such as experts copied from one layer, then biases no element.

The groups are a function of the base, so the recipe could leave them implicit. Listing them lets the rule change without a new
spec, and spares every node a search at each start. Names would not fit a record for copied experts, so they are varint gaps
between indexes: 61 layers of 256 copied experts take under 48 KiB. The search hashes 4 KiB of each tensor, and reads whole only
those that collide.

## The default mask

`auto` reread up to 16 J deltas for each version, which cost a `dare_linear` pool its latency target.
[mask-modes.md](mask-modes.md) has the figures for `rotate`.

## Portability

All 409 golden cases, 155 of them of spec 2, and the merge crate's tests pass under qemu-aarch64 (`scripts/test-aarch64`). The
newest aarch64 standard library at hand was that of Rust 1.94, so that run passed `--ignore-rust-version` and enabled the feature
`atomic_try_update`.
