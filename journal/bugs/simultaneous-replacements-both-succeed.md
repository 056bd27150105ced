# Two simultaneous replacements of one contribution both succeed

- **Found by:** an independent model-run test of the core.
- **Symptom:** Two `push --replaces ID` both exited with 0 and `state: live`. So did two pins of one name, and two creations of one pool name.
- **Cause:** A plan saw only records, and a write has none before its commit.
- **Fix:** [A reservation at one arbiter](../conditional-writes.md), which also has the costs, and what stays open for slots.
- **Test:** `one_of_several_simultaneous_conditional_writes_succeeds` in the simulation.
