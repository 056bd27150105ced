# Two simultaneous annotations of one key both succeed

- **Found by:** an independent model-run test of workflows.
- **Symptom:** Both exited with 0 in 32 of 60 pairs, and 22 times one printed the other's score.
- **Cause:** A plan saw only records, and a write has none before its commit.
- **Fix:** [A reservation at one arbiter](../conditional-writes.md), which also has the costs, and what stays open for slots.
- **Test:** `one_of_several_simultaneous_conditional_writes_succeeds` in the simulation.
