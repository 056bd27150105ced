# A live model keeps a prefix cache

- **Found by** an independent model-run test of lineage.
- **Symptom.** After a retraction, `generate_batch(persistent_manager=True)` used the keys and values of the earlier version.
- **Cause.** transformers stores its manager in an attribute of the model, and the reset looks only into containers.
- **Fix.** Each update destroys that manager.
- **Cost.** The next request allocates it again.
- **Test.** `test_an_update_discards_the_prefix_cache_of_generate_batch` in `python/tests/test_derived_state.py`.
