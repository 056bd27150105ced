# Restored weights cancel previous round

- **Found by** an independent model-run test of lineage.
- **Symptom.** A job pulled the next round and restored its folded checkpoint. Its push was accepted, and erased the other team's contribution from the round.
- **Cause.** The checkpoint had the new round's mark. It reverts only the other teams' part of the fold, so its slope on the whole fold was below the threshold.
- **Fix.** The node returns the sample of the slot's last folded payload, and the client repeats the regression without what that payload explains.
- **Test.** `test_refuses_restored_weights_under_the_mark_of_the_next_round` in `python/tests/test_parents.py`.
- **Cost.** One more sample for each undeclared push to a folded slot. The check still misses the checkpoint in another slot, at a node without that payload, and after an update of over twice the other teams' part.
