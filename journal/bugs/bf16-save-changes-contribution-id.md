# BF16 save changes contribution id

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A briefly trained F32 model that was saved in BF16 got another id than in the previous release, so its retraction did not apply.
- **Cause.** Most of its elements equal the rounded base, as after a load in BF16.
- **Fix.** The changed elements tell the two apart. A late rounding moves those that were near a boundary, in the direction of the base's rounding error, which a run from the rounded base cannot know. The stored base is subtracted if that alignment is significant.
- **Test.** `test_tells_a_bf16_save_from_a_bf16_load_after_a_short_run` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** The evidence needs about 16 changed elements in the samples. With fewer, the rounded base is still subtracted.
