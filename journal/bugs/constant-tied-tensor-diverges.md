# Constant tied tensor diverges

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** The two copies of a new head's zero bias differed under DARE.
- **Cause.** Spec 2 has no tie group for constant tensors.
- **Fix.** Spec 3 groups `HEAD.bias` with `HEAD.decoder.bias`. Grouping all equal constants would change the digests of nearly every new pool.
- **Test.** `test_keeps_the_copies_of_a_constant_bias_equal_under_dare`.
- **Costs.** A new spec version, which only such bases get. Existing pools keep their bytes and so the bug, as do constant tied tensors of other names.
- **Attempt for other names.** A build that groups all equal constants keeps the copies of `test_keeps_the_copies_of_a_shared_layer_equal_under_dare` equal. It also gave a plain Llama another set digest and other bytes, and failed 4 comparisons with the reference.
  `merge` derives the groups from the base and the spec version, and 3e43869e has released versions 2 and 3. So a fix is possible, but only as spec 4 in a finalized fleet, which was not built.
  The base cannot select the shared ones, since a shared constant has the bytes of two separate ones. Of 182 causal architectures at their initialization, 179 have equal constants, and only Zamba shares any.
