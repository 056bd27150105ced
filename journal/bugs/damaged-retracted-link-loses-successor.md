# A damaged, retracted link lost its live successor

- **Found by:** An independent model-run test of the open leads.
- **Symptom:** Each of 3 nodes had another damaged chunk of a link. After its retraction no node could rebase or decode the live payload above it. A new node also waited for as long as no holder could rebase.
- **Cause:** Nodes neither sent nor requested a retracted link, also not for a repair.
- **Fix:** A removed link is withheld only if no needed payload depends on it. A node still prefers a form without such a link, and rebases at once.
- **Test:** `a_retracted_link_with_another_damaged_chunk_on_each_node_is_repaired_for_its_successor` and
  `a_failed_rebase_raises_the_alarm_and_a_wiped_node_gets_the_retracted_link_for_its_successor` in `testing/sim/src/chain_tests.rs`, and the scenario `chain-bit-flips`.
- **Cost:** A retracted link can reach the disk of a node that did not have it, until that node's rebase. The sender cannot tell why a peer asks, so one that lacks the retraction gets the link too.
