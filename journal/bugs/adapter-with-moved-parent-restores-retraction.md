# Adapter with moved parent restores retraction

- **Found by** an independent model-run test of the clients.
- **Symptom.** An adapter's saved module brought a retracted update back, although it was pushed with `--parent`.
- **Cause.** PEFT saves no mark, so the directory's current version was subtracted.
- **Fix.** `pull` records that it has replaced a version in a model directory. Like a channel that has moved, such a directory is no evidence for an adapter with absolute values. Modification times would miss a pull during the training.
- **Test.** `test_saved_modules_need_a_digest_after_a_second_pull` in `python/tests/test_parents.py`.
- **Cost.** Such an adapter needs the digest even if the last pull preceded its training. A directory that was deleted and pulled again has no record. State dicts have [another rule](state-dict-with-moved-parent-restores-retraction.md).
