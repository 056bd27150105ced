# A purged pin prolonged the retention of a fork's payload

- **Found by:** the simulation, with seed 161009579 and `--sharing` on `a5d4d02`.
- **Symptom:** A payload that a fork had replaced stayed for the period of a deleted pool, instead of that of a replaced payload.
- **Cause:** The source pool's purge had spared another write, so `PinIndex` kept all pins of that pool, also the purged one that had the payload.
- **Fix:** The index leaves out the versions whose records a purge has observed.
- **Test:** `a_purged_pin_does_not_prolong_the_retention_in_another_pool`.
- **Cost:** None.
