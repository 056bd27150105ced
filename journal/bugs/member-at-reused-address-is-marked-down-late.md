# A failed member stayed up for 30 s after another disk had started at its address

- **Found by:** seed 962004845, and an independent model-run test on real nodes.
- **Symptom:** `fleet remove` refused the member, and no search for a payload was complete.
- **Cause:** Dials to the address succeeded, so only the moved node marked the member. Its first mark had the outdated incarnation from its disk, and it took the fleet's newer entry for a refutation.
- **Fix:** A dial that reaches another node id marks the dialed member down. A mark that the moved node makes before it has a link delays no further one.
- **Cost:** Two running nodes that advertise one address refute more marks.
- **Test:** `a_dial_that_reaches_another_node_marks_the_dialed_member_down` and `only_a_refutation_delays_the_next_mark_of_the_member_at_the_own_address`.
