# Encoder with other labels is refused

- **Found by** an independent model-run test of the fixes.
- **Symptom.** An encoder without a head needed `--force` if its config had other labels than the base's.
- **Cause.** Labels were compared whether or not a head was merged.
- **Fix.** They are not compared if either model is the bare class of a known type, and has no tensor with a head's name.
- **Test.** `test_compares_no_labels_without_a_head` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** None. The labels of an adapter, or of any other class, are still compared.
