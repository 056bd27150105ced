# Hub adapter repeats merge

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** A plain LoRA `PeftModel` on a Hub revision pushed its frozen weights, so retracted contributions stayed in the model.
- **Cause.** Frozen tensors were compared with the revision `main`, and included if no equal tensor was found.
- **Fix.** A frozen tensor is omitted unless the loaded files are identifiable. See [the design](pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_saves_no_frozen_tensor_of_another_hub_revision` and `test_saves_no_frozen_tensor_without_its_source_files` in `python/tests/test_training.py`.
- **Cost.** A parameter that was trained and then frozen is omitted in that case, as in earlier releases.
