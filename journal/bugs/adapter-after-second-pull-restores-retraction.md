# Adapter after second pull restores retraction

- **Found by** an independent model-run test of the clients.
- **Symptom.** An adapter's saved module brought a retracted update back.
- **Cause.** The current version of the directory in `base_model_name_or_path` was taken for the start of the training.
- **Fix.** [The same rule](adapter-with-moved-parent-restores-retraction.md) as for `--parent`.
- **Test.** `test_saved_modules_need_a_digest_after_a_second_pull` in `python/tests/test_parents.py`.
- **Cost.** The push needs the digest.
