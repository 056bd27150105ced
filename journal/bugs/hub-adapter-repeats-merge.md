# Hub adapter repeats merge

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** A plain LoRA `PeftModel` on a Hub revision pushed its frozen weights, so retracted contributions stayed in the model.
- **Cause.** Frozen tensors were compared with the revision `main`, and included if no equal tensor was found.
- **Fix.** A difference counts only if it is from the model that was loaded. See [the design](../pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_saves_no_frozen_tensor_of_another_hub_revision` and `test_saves_no_frozen_tensor_without_its_source_files` in `python/tests/test_training.py`.
- **Cost.** The comparison may read each cached revision.
