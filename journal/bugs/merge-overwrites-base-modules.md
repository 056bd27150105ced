# `merge` overwrote the module weights of its base

- **Found by:** an independent model-run test of merges and readers, by reading.
- **Symptom:** `--output BASE/model.safetensors` for a sharded sentence-transformers base replaced `2_Dense/model.safetensors`.
- **Cause:** Only the output itself was compared with the inputs.
- **Fix:** The module files that the merge would write are compared too.
- **Test:** `merge_does_not_overwrite_the_modules_of_its_base` in the system tests.
- **Cost:** None.
