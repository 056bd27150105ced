# Payload codecs

## Problem

A 36 MB adapter and a 990 MB checkpoint were each uploaded, sent and stored as 1.9 GB of F32. The ids had to stay, so the
encoding had to be lossless. Every node decodes a payload at least twice and the merge reads it by tile, so the decoder's
rate and random access mattered as much as the ratio.

All figures are from `measure_encodings`, on three BF16 fine-tunes of SmolLM2-135M-Instruct: long (200 steps at 5e-5, 31%
unchanged), medium (60 at 2e-5, 67%) and short (30 at 1e-6, 99%). Rates are GB of F32 for each second of one core.

## Options for a checkpoint

Each row below the first changes one thing. Rates are for the long fine-tune, the best of 3.

| Variant | Bits: long | Medium | Short | Encode | Decode |
|---|---|---|---|---|---|
| **Chosen: residuals split by exponent, pairs of symbols, Huffman** | 3.42 | 1.69 | 0.145 | 1.2 | 3.3 |
| No split by exponent (pivot 0) | 4.08 | 2.10 | 0.210 | 0.8 | 2.3 |
| Byte planes with Huffman, so neither split nor pairs | 4.11 | 2.10 | 0.201 | 0.5 | 2.3 |
| Byte planes with zstd level 1, by frame (`--codec zstd-planes`) | 4.58 | 2.36 | 0.206 | 0.4 | 1.7 |
| No entropy coder (`--codec bit-packing`) | 5.46 | 4.67 | 0.180 | 2.1 | 5.2 |
| Frames of 4,096 elements instead of 16,384 | 3.55 | 1.79 | 0.212 | 0.7 | 2.1 |
| The encoder does not decode each frame again | 3.42 | 1.69 | 0.145 | 1.7 | 3.4 |
| The target: byte planes of whole tensors with zstd level 1, in Python | 4.28 | 2.63 | 0.284 | | |

Fine-tunes with the same settings were known to have an entropy of 3.37 and 1.47 bits given the base's exponent, so a
context-coding ANS could gain at most 2 to 13% more. It was not built; [container 3](chained-frames.md) gets that gain from bitmaps. zstd's search for matches finds only accidental
ones in residuals: without it, planes are 10% smaller and decode a third faster.

Bit packing saves 0.055 s of decoding for each 34 MB that it adds. With three decodings it wins above 200 MB/s for each core,
and two-core machines carried 47 to 190 MB/s. [Time to fleet](#time-to-fleet) agrees. The check in the encoder cost 30% of its time,
and now runs only in tests.

On 3 local nodes, `push` uploaded 57,529,124 bytes for the long fine-tune and 16,466,647 for a 19.6 MB adapter, and each took
under 0.02% more on a node's disk. Pushing the fine-tune again uploaded nothing. Offline merges of an adapter, a BF16 and an F32
checkpoint have the model hashes that fe223f3 gives.

## Time to fleet

`lab-small` on 8 virtual machines in four regions, with the generated 1 GB checkpoint and `MERGEMESH_CODEC` set for the client. The codecs took
turns for three schedules, on the build of `165af85` before its rebase, with log lines added. The links were probed at 63 to 116 MB/s. Seconds, as the median and range.

| Cores of a node | Codec | MB | Pushes | Acknowledged | Verified by all | Served by all |
|---|---|---|---|---|---|---|
| 1 | **`huffman`** | 214 | 9 | 9.7 (8.5 to 10.6) | 10.1 (9.2 to 10.8) | 19.7 (16.8 to 21.8) |
| 1 | `zstd-planes` | 294 | 9 | 14.2 (12.0 to 18.6) | 15.1 (13.3 to 19.9) | 26.7 (23.4 to 30.0) |
| 1 | `bit-packing` | 343 | 9 | 16.0 (11.9 to 22.4) | 16.4 (12.3 to 22.5) | 24.5 (19.9 to 30.3) |
| 8 | **`huffman`** | 214 | 6 | 2.8 (2.5 to 3.2) | 3.0 (2.7 to 3.7) | 6.9 (4.8 to 7.8) |
| 8 | `zstd-planes` | 294 | 6 | 4.6 (3.0 to 6.5) | 5.0 (3.5 to 6.5) | 9.3 (7.3 to 11.6) |
| 8 | `bit-packing` | 343 | 6 | 5.8 (3.4 to 6.4) | 5.8 (5.5 to 6.3) | 10.5 (9.8 to 10.7) |

The smallest encoding wins on both. With 8 cores the order is that of the sizes. With one core, `bit-packing` passes `zstd-planes` in the merge,
which decodes the payload again. Its faster decoding never beats `huffman`, since these machines spend their own core on every byte of the network.

## Other real fine-tunes

Measured in container format 2 with `measure_encodings`, on inputs that were not used to tune the codec. Bits an element.

| Input, in BF16 | Unchanged | `huffman` | The target: byte planes of whole tensors, zstd level 1 |
|---|---|---|---|
| SmolLM2-135M-Instruct, 40 steps at 5e-5 | 50% | 2.35 | 3.31 |
| The same, 200 steps | 31% | 3.47 | 4.35 |
| `distilbert-base-uncased` to its published SST-2 fine-tune | 26% | 5.13 | 5.42 |

An F32 adapter of rank 16 for SmolLM2, after 30 steps, takes 0.84 of its file.

## Other choices

- **The encoder recovers the checkpoint from the delta**, as `round(base + delta)`, and does not take it from the client. One
  path then serves checkpoints and plain uploads. Elements that no checkpoint gives are listed as exceptions.
- **Each frame has the checksum of its decoded bytes.** So a read needs neither a scan's checksums nor a BLAKE3 pass over the
  base. It costs 0.004 bits an element and 10% of the decoder's profile. Only after a mismatch are the two files verified, to name
  the damaged one.
- **Zero runs inside each plane**, and not only of whole elements: an F32 checkpoint went from 19.1 to 18.2 bits, and its
  decoding from 1.9 to 2.8. Before that it was larger than under zstd level 1 (18.8), because Huffman spends a bit on each byte of
  the almost empty top plane.
- **Skipping planes of noise by a sample, and the second encoding of a frame where it cannot win**: encoding an F32 checkpoint
  went from 0.4 to 0.7. The two were measured together.
- **Factors are frames of planes too.** An F32 adapter is 0.84 of its file, against 1.00 raw, and decodes 5% slower.
- **Validation at the widest SIMD level**, and no second pass to find a nonzero element: verifying an adapter went from 2.7 to
  3.1, and a checkpoint from 2.0 to 2.1.
- **The client hashes first, then encodes while it uploads.** The extra pass runs at 4 to 5 GB/s on each core, and lets a node
  recognize a duplicate before any byte is sent. An adapter needs that pass anyway.
- **An adapter of only factors needs only the base's header.** The client tries the conversion without the values, and
  downloads the base if that reads one. A list of the cases that need values would have drifted from the conversion.

## The roofline

| Step, in ns for each element | Bound | Measured |
|---|---|---|
| Expanding rank 16: 16 multiply-adds of F64, at 16 a cycle and the nominal 2.6 GHz | 0.38 | 0.48 |
| Verifying an adapter: that, and BLAKE3 of 4 bytes at 7.8 GB/s | 0.89 | 1.0 |
| Verifying a checkpoint: BLAKE3, and 2.4 bytes from memory at 22 GB/s, with a free entropy coder | 0.62 | 1.5 to 1.7 |

The checkpoint's decoder takes 1.0 to 1.2 ns, and its profile is flat. Of the samples that have a symbol: copying the base from the page cache 18%, Huffman
tables 14%, raw bits 12%, the checksum 10%. The next steps would be a base that is mapped and not copied, and one Huffman table
for each tensor.

## The decoder's profile

Verifying a checkpoint with AVX-512: the kernel's copy of the base 28%, BLAKE3 20%, zstd 16%, raw bits 6%, thresholds 7%, the checksum 4%, and 11% for
the loops over the elements. For an adapter: BLAKE3 33%, the expansion 31% and thresholds 17%. Promise 3 needs BLAKE3 and the expansion, whose inner loop
is 12 multiply-adds for 8 loads, so an adapter cannot get much cheaper.

| Change | Before | After | Method |
|---|---|---|---|
| **No branch for a base that is not finite.** It made a load conditional, so with AVX2 the subtraction was scalar | Encode 0.7, decode 1.7, verify 1.0 GB/s | 1.0, 2.6, 1.3 GB/s | `647977a` and its parent in turn, 3 runs, on an idle machine with AVX2 |
| **Raw bits with AVX-512**, 64 at a time | Decode 0.57 s, verify 1.32 s | 0.54 s, 1.27 s | CPU time of both builds on one core at once, median of 3, on a busy machine |
| One loop from symbols to deltas, with the previous row; not kept | Decode 0.87 s | 0.92 s | The same |
| Four times the sample for an adapter's thresholds; not kept | Verify 0.70 s | 0.76 s | The same |
| Eight vectors in a group of the bracket; not kept | Verify 0.70 s | 0.70 s | The same |

`RUSTFLAGS='--cfg disable_dispatch_avx512'` shows the code that machines with AVX2 run. Don't profile with `lto = "off"`: it stops inlining between
codegen units, and verifying an adapter then takes five times as long.

## Wrong guesses

- Aligning the buffers and the factors to cache lines gained nothing on this CPU, and neither did avoiding a copy of the
  references (3.4 before and after). Reusing the client's read buffers gained 3% of its hash pass.
- Wall time at a load average of 100 varied threefold. Variants pinned to one core at the same time, and timed by CPU time,
  repeat within 3%.
