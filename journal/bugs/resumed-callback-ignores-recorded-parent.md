# A resumed callback ignored its recorded parent

- **Found by:** an independent model-run test of the fixes for training.
- **Symptom:** A job that passed the digest of its latest pull as `parent=` cancelled another team's contribution after a restart.
- **Cause:** `select_parent` returned a digest before it looked at the resumed checkpoint's parent.
- **Fix:** The recorded parent prevails over every other.
- **Test:** `test_a_resumed_run_keeps_its_parent_although_the_digest_has_changed` in `python/tests/test_training.py`.
- **Cost:** None.
