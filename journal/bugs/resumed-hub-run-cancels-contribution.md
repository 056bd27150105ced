# Resumed hub run cancels contribution

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A job that resumed with another pin or digest prefix as its parent cancelled another team's contribution.
- **Cause.** Only a whole digest or a pulled directory was recorded, and a model without a mark could resume with any name.
- **Fix.** `PushCallback` resolves the name when the training begins, and records its digest. A resumption without a record needs a whole digest. A digest prefix also overrides the version of the loaded directory.
- **Test.** `test_a_resumed_run_keeps_the_version_of_its_first_parent_name` in `python/tests/test_training_start.py`.
- **Cost.** The parent is downloaded before the first step instead of at the first push, and an invalid name fails `train()` then. With `force=True`, a name that has moved is still resolved at each push.
