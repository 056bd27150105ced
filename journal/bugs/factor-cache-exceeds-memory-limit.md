# The cache of LoRA factors exceeded the memory limit

- **Found by:** an independent model-run test of inputs.
- **Symptom:** The fourth adapter of rank 512 was acknowledged, and aborted all 3 nodes with 256 MiB. Most aborted again after a restart.
- **Cause:** The caches of factors had a constant 112 MiB, and the sums of batches another 128 MiB. Factors that were being loaded, or evicted
  while in use, were not counted, and each was built twice.
- **Fix:** These sizes are [shares of `--memory-limit`](../memory-shares.md). A right factor reserves its size before it is loaded, in place. If it has no room, the
  read streams it one frame at a time into f64 sums, which have the same terms in the same order. So any node merges any adapter, with the same bytes.
- **Not chosen:** Waiting for the budget. The largest factor has 64 MiB, which a node of 128 MiB could never admit.
- **Tests:** `crates/codec/tests/factor_memory.rs`, and the script of this name.
- **Cost:** A streamed read decodes the factor again. It is not measured on a large model; by the count of decoded elements it takes 10 to 20 times as long.
  A factor is streamed if it exceeds an eighth of the limit, or while other threads' factors fill the cache.
