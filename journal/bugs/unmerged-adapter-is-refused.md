# An adapter is refused after `unmerge_adapter()`

- **Found by:** an independent model-run test of the manual.
- **Symptom:** After a merge and its undoing, a `PeftModel` and the callback's checkpoints were refused, or pushed with dense tensors.
- **Cause:** The rounding error in the frozen weights counted as a training.
- **Fix:** A frozen F32 weight under a LoRA layer is unchanged if each row differs by at most 2^-19 of its norm. The callback keeps a random projection of each row, since the files may be replaced during the run.
- **Cost:** One matrix-vector product for each such weight at the start, and at each save if its checksum differs. In 16 bits the error is as large as an update, so it still counts as one.
- **Test:** `test_omits_the_rounding_error_of_an_unmerged_adapter`.
