# A node that crashes just after a restart is marked down late

- **Found by:** an independent model-run test of fleet operations.
- **Symptom:** The mark takes 33 to 36 s instead of 4 s, in d9e2014f too.
- **Cause:** `Overlay::handle_dial_failed` took a new incarnation between two failed dials for a refutation, and applied `FIRST_MARK_DELAY`.
- **Fix:** A refutation adds 1 to the incarnation and a start sets it to the clock, so a step of 100 or more resets the failures. A wrong guess costs one mark or one delay.
- **Rejected:** A shorter delay, since it bounds the floods of a non-transitive partition.
