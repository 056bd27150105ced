# A return to a replaced contribution hides its weight conflict

- **Found by:** the independent history check, in `conflicts` with seed 52903.
- **Symptom:** One side of a partition activates A with weight 0.5. The other writes B to that slot more often, and then rolls back to A with weight 1. Every node serves the winner's weight, and the listing has no `conflict`, against promise 21.
- **Cause:** `list_overridden_writes` reads a slot's writes from the winner down, and stops at the first of another contribution. The lost write is below those of B.
- **State:** Open. A write names only the head that it has observed. So a return to A that has observed the lost write, and is no conflict, stores the same records as one that has not.
- **Rejected:** A scan beyond B, by analysis only. Each activation, push and rollback would need a `Keep` for the lost writes that it has observed. No stored write has one, so resolved conflicts would return at the upgrade.
- **Test:** The expected failure `a_concurrent_weight_is_a_conflict_after_the_winner_has_reselected_the_contribution`.
