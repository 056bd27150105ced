# The oracle counted the repair of a model as idle traffic

- **Finder:** the simulation, seed 97100271 at 42d0826 (`BoundedIdleTraffic`, 2,102 B/s). The product was right.
- **Symptom:** with merges of 40 s, the miscomputing node finished its rebuild during the idle measurement, and then fetched the right model from a shared merge.
- **Cause:** convergence accepts that node's withdrawal, so the measurement can start before its repair has ended.
- **Fix:** the payload bytes that this node receives while it merges a withdrawn pool are excused, and the measurement is repeated. The excuse ends with the time limit of convergence.
- **Test:** `the_repair_of_a_withdrawn_model_restarts_the_idle_measurement`, and `a_model_repair_excuses_no_other_traffic_and_must_end` for its limits.
- **Cost:** none in the product.
