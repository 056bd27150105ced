# The oracle counted the first search for a lost blob as idle traffic

- **Finder:** the simulation, seed 100011475 at f400498 (`BoundedIdleTraffic`, 2,123 B/s). The product was right.
- **Symptom:** 16 s after a partition had healed, 7 of 19 nodes searched for a retained blob without a copy. They started within 100 ms, before any had heard of another's search. No search followed.
- **Cause:** this blob raised no alarm for the cleanup to wait for, so the measurement started before its one search.
- **Fix:** the measurement starts no earlier than the 20 s timeout of each lost blob that a node fetches. Its length and limit are the same, and it excuses no bytes.
- **Test:** `the_idle_measurement_starts_after_the_timeout_of_a_lost_blob`.
- **Cost:** none in the product.
