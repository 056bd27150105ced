# A follower regained a deactivated contribution with two slots

- **Found by** an independent model-run test of the clients.
- **Symptom.** On the uninformed side of a partition, a push of other tensors to one of the contribution's slots brought it back.
- **Cause.** `slot_sequence` adds up all of its slots, so a write to any of them looked like an activation.
- **Fix.** Nodes also send the sequence of each slot, and the follower logs them. A slot that selects the contribution must have reached its own logged sequence. The comparison of the sums stays, for older nodes and logs.
- **Cost.** One more line in the `.follow` file for each slot of a deactivated or replaced contribution.
- **Test.** `keeps_a_deactivation_after_a_write_to_another_slot_of_the_contribution` in the system tests.
