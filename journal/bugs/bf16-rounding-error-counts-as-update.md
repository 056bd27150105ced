# Bf16 rounding error counts as update

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** Each BF16 checkpoint of an F32 base added the base's rounding error.
- **Cause.** The stored base was subtracted, although training had started from the rounded one.
- **Fix.** The rounded base is subtracted if a sample of the checkpoint is significantly closer to it. Rounding always was wrong for a model that was trained in F32 and only saved in BF16, as the test with distilgpt2 showed.
- **Test.** `test_counts_no_rounding_error_of_the_base_as_an_update`.
- **Costs.** Those inputs get new ids, and the difference encoding does not apply to them. `merge --lockfile` converts them in both ways.
