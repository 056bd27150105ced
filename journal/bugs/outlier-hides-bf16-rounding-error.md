# Outlier hides bf16 rounding error

- **Found by** an independent model-run test of the fixes.
- **Symptom.** One large element of an F32 base made a BF16 run add the base's rounding error.
- **Cause.** That element dominated the variance of the gain, so the gain was not significant.
- **Fix.** The test also runs on the elements below each exponent of the base. Trimming by the gain itself, or normalizing it, would favor the rounded base for a model that was only saved in BF16.
- **Test.** `test_tells_a_bf16_save_from_a_bf16_load_after_a_short_run` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** Those inputs get new ids.
