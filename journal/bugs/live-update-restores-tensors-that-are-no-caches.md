# An update of a live model restored a cache's key and a server's setting

- **Found by** an independent model-run test of `7059144e`. No release had the bug.
- **Symptom.** A position table kept the values of offset 5 while its key tensor was 0 again, so the output was wrong. In another module, an update emptied the server's mask of banned tokens.
- **Cause.** To reset [caches without a flag](live-model-keeps-other-caches.md), each update restored the tensors that the source of `forward` writes in place and reads in a condition.
- **Fix.** That rule is reverted, since the source does not show whether a tensor depends on a weight.
  Restoring all written tensors of the module would still miss a value that a function or a submodule writes. Exact aliases would still reset a setting that `forward` also edits, as in `EditedMask`.
  A refusal by the same pattern would refuse all of these correct modules.
- **Cost.** A cache that is filled in place needs a flag again, as in the last release. The README lists it.
- **Test.** `test_an_update_keeps_a_key_tensor_consistent_with_its_value` and `test_an_update_keeps_a_mask_that_the_server_has_set` in `python/tests/test_derived_state.py`.
