# A new node became ready although no peer had answered

- **Found by:** an independent model-run test of upgrades and operations, as a lead.
- **Symptom:** By the code, a partition after the catch-up made a new node ready without the version history and the retained files.
- **Cause:** Both copies asked each linked peer once, and took silence or the lack of links for completion.
- **Fix:** A node that has had a peer repeats both until one has answered. It also asks a silent linked peer for its history for 15 s.
- **Test:** `the_initial_copy_needs_an_answer_unless_there_was_no_peer` and `a_backfill_that_has_lost_its_peers_waits_for_another`.
- **Cost:** A node that is cut off between its catch-up and these copies serves, but is not ready until it reaches a peer.
