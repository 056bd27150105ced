# Restored weights in a new slot erase a round

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** A job that restored its folded weights cancelled the other team's delta, if it pushed to another slot, or with a directory as its parent and `--force`.
- **Cause:** The comparison with the previous base excluded only the folded delta of the target slot. `--force` skipped it.
- **Fix:** The node also returns samples of the team's other folded payloads, and `push` excludes each in turn. `--force` no longer skips the check of a directory or a channel.
- **Cost:** After a fold, a push samples and downloads up to 8 samples instead of one: 4 of the slot and 4 others. An older payload, or one of a team's further slots, is not compared.
- **Test:** `test_refuses_restored_weights_under_the_mark_of_the_next_round`.
