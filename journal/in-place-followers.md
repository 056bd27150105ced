# Following a version in a loaded model

## Problem

A follower wrote the whole model for each patch of 5 to 13% of it, and a serving process then loaded that file again. An 8B model has 16 GB.

## Where the Rust code runs

Only the chosen option was built.

| Option | Outcome |
|---|---|
| A native module | A second copy of the client in the wheel, a runtime inside a process that forks, and a build for the Python ABI |
| Move the tensors into shared memory that the binary patches | No copies, but only for contiguous CPU tensors of the pool's dtype, and every address changes |
| `process_vm_readv` | The same limits, and it needs the right to trace the parent, which containers often refuse |
| A stream of verified changes | The binary needs the old bytes to decode a patch, so it would keep a second model |
| Python copies windows of the model file through shared memory | Chosen. `copy_` handles strides, dtypes and devices. It costs three copies of the model for each version, in pieces that fit the cache |

The first pass decodes and hashes the version in the window, and keeps only the patches. The second pass, during the pause, decodes them again and writes. Keeping
the decoded bytes would be a second model. Without a patch from the node, the binary encodes its own while the whole model streams past, so there is one way to write.
That also repairs a model that is not its claimed version, so the claim is never trusted.

The rules for failover and removals are in `pull/follower.rs`, for files and tensors alike.

## What went wrong or needed care

- The first version called `os.memfd_create`, which conda's Python lacks. The binary now creates the file.
- transformers can reverse its conversions, but copies the parts of a fused tensor. Under a torch function mode in which `contiguous` does nothing, the same code returns views.
  A result that has its own storage was concatenated or permuted, and is refused. In a trial with small models of transformers 5.27.1, 180 causal architectures
  equalled a fresh load after a write, 4 were refused, and 6 could not be built.
- If the file has both copies of a tied tensor, writing the first would change the reference of the second. Only the last copy is written, after a check that all are equal.
- The model hash does not cover the extra bits of a wider dtype, so the first version is always written. That also takes the page faults of a mapped file before any request.

## The result

[The measurements](../docs/reference/following.md#a-loaded-torch-model) meet the goals for the pause and the memory. The delay was over 1 s for one of 12 pushes, and for both failovers. It includes
the running request, the node's encoding and both passes, and was not profiled. The pause writes 6.4 GB of model a second. The window's size and the thread count were not tuned.

## Files

`pull --follow` reflinks the old file, and writes only the chunks that differ. A merge changes some element of nearly every 4 KiB block of a tensor that it touches, so smaller
pieces would save nothing more. Only untouched tensors are shared, as under adapters. A write in place was rejected, since a reader may have the file mapped.

## Hooks

vLLM's `/finish_weight_update` takes a label too, but it ends a weight transfer that the hook never starts. `/update_weight_version` only sets the label. The default mode of `/pause` aborts running requests.
