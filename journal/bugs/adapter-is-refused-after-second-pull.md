# Adapter is refused after second pull

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** A plain LoRA `PeftModel` was refused after its source directory was pulled again.
- **Cause.** Frozen tensors were compared with the directory's current files.
- **Fix.** A pulled model is compared only if its digest is the one in the loaded config. See [the design](../pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_saves_no_frozen_tensor_after_a_second_pull` in `python/tests/test_training.py`.
- **Cost.** The loaded version is downloaded again. If it is gone, `Client.push` refuses.
