# A follower of `latest` undid the retraction that a channel's follower had applied

- **Found by:** a model-run review of the fix for plain pulls.
- **Symptom:** An output that changed from a channel to `latest` at a lagging node had a retracted delta again.
- **Cause:** A channel's follower logged only its moves in the `.follow` file.
- **Fix:** It logs its removals as a plain pull does.
- **Test:** `keeps_a_removal_that_a_follower_of_a_channel_has_applied` in the system tests, and the script of this name.
- **Cost:** Each move requests two manifests, and the entry of each contribution that leaves.
