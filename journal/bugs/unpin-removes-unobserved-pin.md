# An unpin removed a pin that it had not observed

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** One side of a partition pinned and unpinned a name. A team's equal pin on the other side lost its model at the heal.
- **Cause:** A pin's tag was only its revision.
- **Fix:** An unpin names the teams whose pins it has observed. Another team's pin stays, under the next revision. A pin of an observed team
  is still removed, since a retry that reaches the other side looks the same and must not undo the unpin.
- **Test:** `an_unpin_spares_the_concurrent_pin_of_another_team` in `crates/protocol/src/write/plan/tests/concurrency.rs`.
- **Cost:** After such a heal, an admin must unpin again.
