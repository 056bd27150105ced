# Barely trained bf16 save changes id

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A retracted BF16 checkpoint with few changed elements was accepted under a new id.
- **Cause.** So few elements cannot show whether the rounding preceded the training, and the rounded base was the default.
- **Fix.** Unless the samples exclude a late rounding, `push` also computes the difference from the stored base, and uses it if the pool knows its id.
- **Test.** `test_an_ambiguous_bf16_checkpoint_keeps_its_known_id`.
- **Cost.** One more pass over such an input. At a node that lacks the earlier contribution, and in `merge` without a lockfile, it still gets the other id.
