# A delayed rollback undid the deactivation of a replaced contribution

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** The rollback made the contribution live and lifted the admin's restriction, without a conflict.
- **Cause:** Its plan named only the slots' heads, which that deactivation does not change.
- **Fix:** That of [the delayed push](delayed-push-undoes-deactivation.md): the plan also names the deactivations, and the rollback empties the slot of a contribution with another one, as if that had come last.
  It counts the slot in `concurrent_count`. A first fix gave `conflict`, so one deactivation refused the whole rollback.
- **Test:** `a_delayed_rollback_keeps_the_deactivation_of_a_replaced_contribution` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** None.
