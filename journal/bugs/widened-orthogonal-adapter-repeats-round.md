# Orthogonal factors that were trained in BF16 count as new

- **Found by:** reading the fixes for lineage.
- **Symptom:** Factors that were trained in BF16 by less than their rounding, folded, and loaded in F32 pass `PushCallback`, and their delta counts twice.
- **Cause:** [The test for new factors](trained-orthogonal-adapter-repeats-round.md) allowed for the worst rounding error, which is several times the actual one.
- **Fix:** The rounding steps of the elements give the mean and the variance of the products' square norm. Factors are new only if the sum over all layers is within 6 standard deviations. In 30 new adapters of the script's size it was 0.97 to 1.02 times the mean, and after its training 1.16.
- **Cost:** None was seen: all of 600 new adapters passed, in three dtypes at ranks of 2 to 64.
- **Test:** `test_orthogonal_factors_that_were_trained_in_bf16_are_not_new`.
- **Limit:** No test can tell a training that stays within that spread from another draw of the initialization. At a learning rate of 2e-5, that was 13 steps with rank 8 and a width of 128, and 3 steps with rank 64 and a width of 512. Such a training is a fraction of the rounding error that every new adapter of this kind pushes.
- **Rejected:** Leaving these factors to the sample of `push` would refuse a new adapter with the `Trainer`'s default seed.
- **Attempt.** torch's write counter `_version` is 0 for new factors and 1 after `PeftModel.from_pretrained`. But it is also 1 for new factors under `DistributedDataParallel`, and 0 after a load with `low_cpu_mem_usage=True`.
  So it would refuse new adapters and miss loaded ones. In the expected failure, the training that counts twice is 3% of the rounding error.
