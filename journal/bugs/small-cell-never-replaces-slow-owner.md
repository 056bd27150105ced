# A cell of 5 to 7 members never replaced a slow owner

- **Found by:** an independent model-run test of cells.
- **Symptom:** With one of 7 members at a sixtieth of its CPU time, every version took about 5 s on the others, 30 times the usual.
- **Cause:** A merge and a cut each waited for all members but an eighth, which is none in such a cell. A member that answers slowly is never silent. Stragglers were also found only once in a merge, so a slow replacement was never one.
- **Fix:** `count_max_stragglers` is at least 1 in every cell that shares, for merges and cuts alike. Each member has its own straggler timeout, and a late member is the last choice of a replacement.
- **Cost:** The first replacement of an owner has no sums, and in a small cell each member gets more of those stripes.
- **Tests:** `every_cell_that_shares_replaces_a_slow_owner`, `a_slow_replacement_is_replaced_too`, `a_cut_of_a_small_cell_does_not_wait_for_one_slow_member`, and `a_slow_processor_delays_no_other_member_of_a_small_cell` in the simulation.
