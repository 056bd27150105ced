# The oracle took a later push for an earlier write of a rollback

- **Finder:** the simulation, seed 97102550 at 42d0826 (`AtomicRollback`). The product was right.
- **Symptom:** the oracle expected a rollback to wait for the payload of a plain push that the node had stored 1.3 s after the rollback.
- **Cause:** it dated the push by the contribution's first add, which was a push to a slot that had long been replaced.
- **Fix:** the time is that since which a plain push has selected the contribution. If that precedes the rollback, the required wait now ends later than before.
- **Test:** `the_wait_for_a_plain_push_does_not_start_with_an_earlier_push_to_a_slot`.
- **Cost:** none in the product.
