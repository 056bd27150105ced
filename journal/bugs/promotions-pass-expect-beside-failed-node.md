# Two promotions passed one `--expect` beside a failed node

- **Found by:** an independent model-run test of the core.
- **Symptom:** With one of 6 nodes paused, both promotions succeeded in 2 or 3 of 48 pairs.
- **Cause:** The paused node was their arbiter. After 2 s of silence each went on without a reservation, although the rest of the fleet was connected.
- **Fix:** A write then asks the next member in the rendezvous order, which is also the arbiter for a node that has marked the first one down.
- **Cost:** A write that is cut off from both waits 4 s instead of 2 s, until they are marked down. Each further arbiter would add 2 s in a partition, so two silent ones count as one.
- **Test:** `one_of_two_simultaneous_slot_pushes_succeeds_while_their_arbiter_is_cut_off`, and the script `promotions_pass_expect_beside_failed_node`.
