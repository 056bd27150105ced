# Restored weights with a pulled parent erase a round

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** A resumed job that named the next round's directory as its parent cancelled the other team's delta.
- **Cause:** The fresh mark confirmed the directory, which then counted as a declaration and skipped `check_previous_base`. The callback turned it into a digest, although it had seen other weights.
- **Fix:** `push` runs that check for a directory or a channel too, also if it has a version with contributions. In a pool with an earlier base, the callback refuses such a parent for weights that differ from it, as it does for trained factors.
- **Cost:** Such a push samples the other pools' bases before its upload. In a later round, a second `train()`, a run from a checkpoint and a run under ZeRO-3 need the digest instead of the directory.
- **Test:** `test_refuses_restored_weights_under_the_mark_of_the_next_round` and `test_restored_weights_of_an_earlier_round_need_a_declared_parent`.
