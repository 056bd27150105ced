# The cache of LoRA factors exceeds the memory limit (open)

- **Found by:** an independent model-run test of inputs.
- **Symptom:** The fourth adapter of rank 512 is acknowledged, and aborts all 3 nodes with 256 MiB. Most abort again after a restart.
- **Cause:** By reading, `RIGHT_FACTOR_CACHE_SIZE` and `FRAME_CACHE_SIZE` are constants, and `FactorTensor::expand_elements` builds each missing factor twice on every thread.
- **Possible fix:** Give these caches and buffers a share of `--memory-limit`, for which a load waits.
- **Test:** `factor_cache_exceeds_memory_limit`, an expected failure.
