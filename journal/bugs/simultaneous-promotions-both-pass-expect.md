# Two simultaneous promotions both pass `--expect`

- **Found by:** an independent model-run test of workflows.
- **Symptom:** Two `promote --expect V` of different versions, through different nodes of a healthy fleet, both exited with 0.
- **Cause:** A plan saw only records, and a write has none before its commit.
- **Fix:** [A reservation at one arbiter](../conditional-writes.md), which also has the costs, and what stays open for slots.
- **Test:** `one_of_several_simultaneous_conditional_writes_succeeds` in the simulation.
