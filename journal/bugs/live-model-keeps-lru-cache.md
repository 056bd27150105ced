# A live model kept an `lru_cache` inside a property, a decorator or an instance

- **Found by** an independent model-run test of the clients.
- **Symptom.** It reported the next digest, and computed the retracted version's outputs.
- **Cause.** The reset found only a bare wrapper in the class.
- **Fix.** It follows properties, decorators, partial functions and closures from each member of the class and of the instance.
- **Test.** `DecoratedCache`, `PropertyCache` and `InstanceCache` in `python/tests/test_derived_state.py`.
