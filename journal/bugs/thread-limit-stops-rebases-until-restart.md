# A brief limit on threads stops rebases until a restart (open)

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** After 10 s with room for only one more thread, a node keeps retracted links, also those of later retractions.
- **Cause:** `scope.spawn` panics, and the worker then sends no result for its effect.
- **Possible fix:** Fall back to the calling thread, and send each effect's result from a drop guard.
- **Test:** `thread_limit_stops_rebases_until_restart`, an expected failure.
