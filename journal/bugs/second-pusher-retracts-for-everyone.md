# A team's retraction destroyed another team's push

- **Found by:** An independent model-run test of the limits that the journal and the documents admit.
- **Symptom:** In a partition, a team pushed and retracted tensors that another had pushed on the other side. The heal deleted their payload.
- **Cause:** A tombstone named only the payload and its revision.
- **Fix:** It also names the adds that it has observed. Another add is a listed conflict, whose payload `activate --resubmit` brings back.
- **Test:** `a_retraction_spares_the_payload_of_a_concurrent_push` in `write/plan/tests/concurrency.rs`, the simulation's `SafeEviction`, `retraction_destroys_unobserved_push.py`, and `testing/cases/bugs/second_pusher_retracts_for_everyone.py`.
- **Cost:** Every node keeps a conflict's payload until it is resolved; see [write-guards.md](../write-guards.md).
