# Constant tied tensor diverges

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** The two copies of a new head's zero bias differed under DARE.
- **Cause.** Spec 2 has no tie group for constant tensors.
- **Fix.** Spec 3 groups `HEAD.bias` with `HEAD.decoder.bias`. Grouping all equal constants would change the digests of nearly every new pool.
- **Test.** `test_keeps_the_copies_of_a_constant_bias_equal_under_dare`.
- **Costs.** A new spec version, which only such bases get. Existing pools keep their bytes and so the bug, as do constant tied tensors of other names.
