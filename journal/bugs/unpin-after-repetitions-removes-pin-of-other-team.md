# An unpin after 130 repetitions removed another team's pin

- **Found by:** an independent model-run test of the fixes for storage.
- **Symptom:** One side of a partition repeated a pin 130 times and unpinned it. That also removed a pin on the other side. It was a regression of [the fix for repins](unpin-removes-concurrent-repin.md).
- **Cause:** A pin's state forgot every repetition after 128 revisions, even one that no later record had observed.
- **Fix:** A repetition names those that it supersedes, and only a superseded or unpinned one is forgotten. See [the design](../unchanged-pins-and-restores.md#concurrent-repetitions).
- **Cost:** A node keeps the name of each superseded repetition in memory. If it lacks the record that supersedes an old one, it keeps the pin until that record arrives.
- **Test:** `an_unpin_after_repetitions_removes_them_and_spares_the_concurrent_pins_of_their_team`.
