# A delayed request undid a later write that had changed nothing

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** After an acknowledged `activate`, `push --slot` or `rollback` of the current contribution, a delayed request still succeeded. Such a push or activation also lost against a concurrent deactivation, without `conflict`.
- **Cause:** These writes stored no record, so the slot's head stayed.
- **Fix:** A guarded push or activation always writes to its slot. Every rollback writes to the rollback slot, which each head of a client covers. See [the design](../write-outcomes.md).
- **Test:** `a_delayed_request_undoes_no_write_that_has_left_the_value_unchanged` and `a_push_that_leaves_the_value_unchanged_beats_a_concurrent_deactivation` in `write/plan/slots/tests.rs`, and `a_team_deactivation_is_refused_after_a_rollback_that_it_has_not_observed` in `crates/cli/tests/system/waits.rs`.
- **Cost:** Such a write stores a record, which the audit does not list, and must pass the pool's policy. A rollback gives `conflict` to every guarded write of its pool that is running, also in other slots. The fix needs [a finalized fleet](upgrade-duplicate-push-displaces-push.md).

The history checker accepted no `conflict` for a rollback, so `slots-random-mix` failed under its heavy load. It now accepts one beside another rollback that the request may not have observed.
`a_rollback_gives_a_conflict_only_beside_a_concurrent_rollback` shows that it rejects any other.

An HTTP activation without `head` and `request_id` at first still stored nothing, lest a policy refuse its retry. It now writes too, and only confirms the slot's head if the policy forbids the write.
The tests are `a_delayed_removal_undoes_no_unchanged_activation_without_a_guard` and `a_policy_does_not_refuse_the_retry_of_an_activation_without_a_guard`.
