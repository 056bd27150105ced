# A retried pull stopped a pool on other nodes

- **Found by:** an independent model-run test of the fixes for publishing.
- **Symptom:** While one client retried a version with a lost payload, the other nodes never learned that the payload was absent, and
  published nothing.
- **Cause:** Every search postponed the other nodes' background searches, but only a background search reports its result.
- **Fix:** Only a background search postpones others.
- **Test:** `only_a_background_search_postpones_that_of_another_node` in `crates/protocol`.
- **Cost:** None.
