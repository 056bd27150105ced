# A live model kept caches that are no new tensors

- **Found by** an independent model-run test of lineage.
- **Symptom.** After a retraction, a module computed with a value that it had cached in a float, an object, a numpy array or a preallocated buffer.
- **Cause.** Only a new tensor made an update restore a module.
- **Fix.** So does a new value of an attribute that the bytecode of `forward`, or of a method that it names, assigns. A reset after any changed attribute was rejected, since it would undo a server's own settings.
- **Cost.** A counter that `forward` keeps starts again at each update.
- **Test.** `test_a_module_with_a_cache_equals_a_fresh_load` in `python/tests/test_derived_state.py`.
- **A cache from before `follow_model`.** Outside transformers, the source tells it from a constant: `forward` stores and reads it, and the constructor leaves it unset. A server may have set that value, so the model is refused,
  unless an earlier follower saw it unset. A container that `forward` has extended is restored without a flag too. The test is `test_refuses_a_cache_from_before_the_first_follower`.
- **Attempt for a tensor that is filled in place without a flag.** Each update restored the tensors that the source both writes in place and reads in a condition. That [gave wrong outputs in correct modules](live-update-restores-tensors-that-are-no-caches.md), and was reverted.
- **Open.** Such a tensor keeps its elements. `UnflaggedBuffer` is expected to fail.
  An earlier cache is not found without the source, or if the constructor computes the same attribute.
