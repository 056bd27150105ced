# A live update stopped a batching manager

- **Found by** an independent model-run test of the fixes for live models.
- **Symptom.** A manager that ran during an update dropped later requests, which was a regression of de4dc4ae. In its first session it kept the earlier version's prefix cache.
- **Cause.** The update destroyed the cached manager, and transformers caches a manager only when it stops. Only sparing a running one was tried and undone, since it then generated the retracted tokens.
- **Fix.** An update also finds managers through their threads, pauses each, and evicts its cached blocks once it has no request.
- **Cost.** A manager that still has requests after 30 s stops the follower. A running one of a transformers release without `pause` is refused before any write.
- **Test.** `test_a_running_batching_manager_continues_with_the_next_version` in `python/tests/test_derived_state.py`.
