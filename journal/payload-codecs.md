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
context-coding ANS could gain at most 2 to 13% more. It was not built. zstd's search for matches finds only accidental
ones in residuals: without it, planes are 10% smaller and decode a third faster.

Bit packing saves 0.055 s of decoding for each 34 MB that it adds. With three decodings it wins above 200 MB/s for each core,
and two-core machines carried 47 to 190 MB/s. That is a calculation; time to fleet was not compared here. The check in the
encoder costs 30% of its time and stays, since a wrong frame would otherwise surface as a refused push.

On 3 local nodes, `push` uploaded 57,529,124 bytes for the long fine-tune and 16,466,647 for a 19.6 MB adapter, and each took
under 0.02% more on a node's disk. Pushing the fine-tune again uploaded nothing. Offline merges of an adapter, a BF16 and an F32
checkpoint have the model hashes that fe223f3 gives.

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

## Wrong guesses

- Aligning the buffers and the factors to cache lines gained nothing on this CPU, and neither did avoiding a copy of the
  references (3.4 before and after). Reusing the client's read buffers gained 3% of its hash pass.
- Wall time at a load average of 100 varied threefold. Variants pinned to one core at the same time, and timed by CPU time,
  repeat within 3%.
