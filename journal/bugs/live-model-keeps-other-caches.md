# A live model kept caches that are no new tensors

- **Found by** an independent model-run test of lineage.
- **Symptom.** After a retraction, a module computed with a value that it had cached in a float, an object, a numpy array or a preallocated buffer.
- **Cause.** Only a new tensor made an update restore a module.
- **Fix.** So does a new value of an attribute that the bytecode of `forward`, or of a method that it names, assigns. A reset after any changed attribute was rejected, since it would undo a server's own settings.
- **Cost.** A counter that `forward` keeps starts again at each update.
- **Test.** `test_a_module_with_a_cache_equals_a_fresh_load` in `python/tests/test_derived_state.py`.
- **Open.** Outside transformers, a cache from before `follow_model` looks like a constant, which is an expected failure there. A cache that is filled in place without a flag is not seen either.
