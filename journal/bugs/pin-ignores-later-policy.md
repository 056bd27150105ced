# A blocked team pinned a version

- **Found by:** An independent model-run test of the other tests' leads.
- **Symptom:** A pin was acknowledged seconds after a policy that blocked its team.
- **Cause:** The policy was checked before the model was copied, and not in the plan.
- **Fix:** A pin's plan checks the policy, which is a topic of its guard.
- **Test:** `a_write_is_planned_again_with_the_records_that_a_replica_has_or_is_storing` in `write/tests/guards.rs`, the simulation's `DelayedRequest`, and `testing/cases/bugs/pin_ignores_later_policy.py`.
- **Cost:** None beyond the guard; see [write-guards.md](../write-guards.md).
