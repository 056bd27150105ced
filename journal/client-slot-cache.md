# The client's reference for a slot's next push

## Problem

A run's next checkpoint was sent as its difference from the base. For a fine-tune of SmolLM2-135M that is 26.5 MB at step 60, of which 2.7 MB
are new since step 59. The trainer has often deleted step 59 by then, so the client must keep something. It also took 3.6 CPU seconds for each GB
of a checkpoint on AVX2, against a roofline of 0.25 and a goal of 1.

## What to keep

`cargo run --release -p mergemesh-checkpoint --example time_successors` times the parts on one core. It ran only on a busy machine, so these are
multiples of one read of the checkpoint from the page cache, as the range of 2 runs with AVX-512. The first checkpoint has 3.2 bits an element, and each successor 1.0.

| Work | Reads |
|---|---|
| Reading the base and hashing it | 2 |
| Copying a checkpoint to a new file | 4 |
| Encoding against the base, which is also a rebase | 12 to 13 |
| Encoding against 1, 2 and 3 containers | 13 to 14, 14 to 16, 18 to 19 |

So the chain takes about 20 reads for a mean push. For the values I estimate 15, from the copy and an encoding without a decoding.

| Option | Disk for a 4 GB run | Work of each push | Verdict |
|---|---|---|---|
| The last checkpoint's values | 4 GB, and 8 while it is replaced | One more read and one copy, and 4 GB of writeback | Not built. Two runs fill a host with 24 GB that also has the base and their checkpoints |
| A hard link to the checkpoint | The same, hidden | One more read | Not built. Deleting a checkpoint would free nothing, an overwrite in place changes the link, and it needs one file system |
| One container against the base | 0.4 to 0.9 GB | One decoding and a second encoding | The next option with a length of 1 |
| The chain of sent containers | 0.3 to 1.3 GB | Decoding up to 3, and a second encoding for every third push | Chosen |

The values would cost less CPU time, but only the chain works for several runs of a large model, and two mechanisms would double the states of the cache.
With a rebase of cost `R` and links of cost `c`, a length `L` adds `R / L + c (L - 1) / 2` to a push, which is least near 3. The rebase encodes
the input and not the chain, so it decodes nothing. It starts after the upload's last byte, since on one core it would delay that.

## Safety without locks or fsync

- The reference changes only the encoding. A frame's checksum comes from the input, so the entry node refuses what a damaged link gives, and the push is
  repeated against the base. Hashing the links first would add a pass to every push, to save one upload after a damage.
- The newest file of a slot's directory is its last payload, and headers name the links. So there is no index that could disagree with the files.
- A push that could not store its file first deleted all others. With the ranks of one run pushing together, the loser would have deleted the winner's file.
- A write past `ulimit -f` kills the process, so that limit bounds the copy too.
- The request that looks for a duplicate also asks for the reference, so a missing one costs no round trip and no byte.

## Passes that were removed

| Pass | Before | Now |
|---|---|---|
| Verifying the base | A read and BLAKE3, for each push | XXH3 of the blocks that the encoder reads anyway, compared with a checksum that was recorded when a copy had the base's hash |
| Reading the base to subtract and to encode | Twice | Once: the delta gives the encoder the checkpoint's values, which it no longer recovers |
| Comparing each tensor with the base | 2 or 3 times on one thread, at least 128 KB of each file | Once on all cores, at least 4 KB |
| Parsing the table of model types | All 680 KB | The types that the config names |
| The first piece of the body | After 512 KB, a sixth of a small step | At once, and then at least every 20 ms |

Trusting the base's modification time would have needed no checksum. But a flipped low bit moves the delta by as much on the client as it moves the decoded
checkpoint on the node, so the frame's checksum can match, and the contribution would be wrong. The client computes no canonical hash unless a sample suggests a duplicate.

The checks of lineage and of a previous base were suspected, and together take under a tenth of the samples before the first frame. They read 65,536 values of
each file, and their requests overlap with the upload. The rest is flat: the tokenizer's files, JSON tables and regular expressions.

## What remains

In `train-local` on AVX2, one run of each build, the client took 1.8 CPU seconds for a checkpoint of 0.5 GB before, and 1.18 with chains (`c2a065e0`). Its uploads fell from
2.45 to 1.21 times the entropy. The changes above were not timed one by one. That is 2.4 s for each GB, so the goal of 1 is missed, and one core does not fill a link of 30 MB/s
with a step of under about 30 MB. SIMD kernels take 0.54 s of the push, and the reads 0.25 s. Every frame is still subtracted in F32 for its checksum, and classified, however little it changed.
On 8 cores, the start and the thread that sends take 9% of the samples of a push of SmolLM2-135M.

- On one core, that model's pushes against 1, 2 and 3 containers took 1,500, 1,600 and 2,900 samples, the last with its rebase. Copying from the page cache is 14% of the second, and the largest kernel 17%.
  So a push without any rebase would still miss the goal, and no single change halves it.
- Mapping the two files would save part of the two reads, but turn a checkpoint that a trainer truncates into a crash. It was not tried.
- A delta from a merged version is no difference from the base, so its frames hold F32 residuals. A generated successor took 0.67 MB instead of 2.4 MB, but 2.5 times
  its entropy. A container that names the parent would close that gap, but nodes don't keep a parent's model.
- Python writes a state dict to a temporary file first, which is one more copy.
