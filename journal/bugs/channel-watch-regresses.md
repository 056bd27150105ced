# `watch --channel` printed an undone move

- **Found by:** an independent model-run test of earlier tests' leads.
- **Symptom:** After two failovers it printed move 2, although it had seen move 3.
- **Cause:** An event with the printed digest was skipped before its sequence number was noted.
- **Fix:** The sequence number is noted first.
- **Test:** `ignores_a_lagging_move_that_the_channel_has_undone` in the system tests.
- **Cost:** None.
