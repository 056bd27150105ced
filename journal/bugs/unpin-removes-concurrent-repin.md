# An unpin removed a concurrent repin

- **Found by:** an independent model-run test of the fixes for writes.
- **Symptom:** One side of a partition repeated a pin and unpinned. That also removed a repin or a repeated pin on the other side, with its model. It was a regression of d2848965.
- **Cause:** A repetition and a repin of one team both took the next revision, so the unpin named both.
- **Fix:** A repetition is a record of its own kind with its request's id, and an unpin names it separately. See [the design](../unchanged-pins-and-restores.md#concurrent-repetitions).
- **Cost:** Record kind 26, and the parameter `request_id`.
- **Test:** `an_unpin_after_repetitions_removes_them_and_spares_the_concurrent_pins_of_their_team`.
