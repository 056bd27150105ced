# F32 module gets rounding error

- **Found by** an independent model-run test of the fixes.
- **Symptom.** The `wo` matrices of a T5 that was loaded in F16 got the base's rounding error.
- **Cause.** One start dtype applied to the whole checkpoint, but `transformers` keeps some modules in F32.
- **Fix.** The F32 tensors of each name, across the layers, get the rounded base only if they are closer to it.
- **Test.** `test_rounds_the_base_only_in_the_modules_that_were_loaded_in_16_bits` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** None.
