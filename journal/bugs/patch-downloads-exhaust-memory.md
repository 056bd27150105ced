# Patch downloads exhausted a node's memory

- **Found by:** an independent model-run test of merges.
- **Symptom:** 32 downloads of a chain of 24 patches aborted a node that was limited to 2 GiB.
- **Cause:** Each response read a batch of up to 4 MiB from every patch of its chain, and copied all of them to interleave the frames.
- **Fix:** A response reads single frames in their final order, until a piece has the size of a chunk. It then buffers as much as a download
  of the whole model.
- **Test:** `streams_a_long_chain_in_small_pieces` in `crates/node`, and `testing/cases/bugs/patch_downloads_exhaust_memory.py`.
- **Cost:** Two reads for each frame instead of one for 16.
