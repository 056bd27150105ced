# A slot was empty after 66 writes

**Found by** an independent model-run test of the limits that the journal and the documents admit.

**How it showed.** A node missed the payloads of 66 pushes to a slot. The contribution that it served was then retracted, and it served the slot empty although it held an earlier one.

**Cause.** Only a slot's 64 highest writes were indexed.

**Fix.** Each slot also lists the contributions of its other writes, whose histories have their orders and weights. A node reads that list only if it holds none of the recent ones.

**Cost.** An 8-byte prefix for each replacement. Whole ids exceeded the memory limit of `history_cost.rs`.

**Tests.** `a_retraction_uncovers_a_held_contribution_after_any_number_of_replacements`, and the script `long_history_empties_slot`.
