# A live update stops a batching manager (open)

- **Found by:** an independent model-run test of the fixes for live models.
- **Symptom:** A manager that runs during an update drops later requests, which is a regression of de4dc4ae. In its first session it keeps the earlier version's prefix cache.
- **Cause:** The update destroys the cached manager, and transformers caches a manager only when it stops.
- **Options:** Sparing a running manager was tried and undone: it then generated the retracted version's tokens. The update must clear its cache, or fail.
- **Test:** `update_during_session_breaks_batching_manager`, an expected failure.
