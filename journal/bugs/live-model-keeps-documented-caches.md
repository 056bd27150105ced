# A live model kept caches that the manual lists as reset

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** It computed with a retracted contribution, from a float or array in a `cached_property`, an assigned `functools.partial`, a float under a decorator without `functools.wraps`, or one stored with `setattr`.
- **Cause.** The update deleted only the tensors of cached properties, skipped callables, and did not see those assignments.
- **Fix.** It deletes every cached property's value, restores an assigned callable, and follows closures.
  If the source of `forward` stores an attribute of `self` under a computed name, any changed attribute restores the whole module.
- **Cost.** A server's settings on such a module are restored too. For other modules [that was a bug](live-update-reverts-setting-beside-counter.md).
- **Test.** `test_a_module_with_a_cache_equals_a_fresh_load` in `python/tests/test_derived_state.py`.
