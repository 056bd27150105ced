# A node that crashes just after a restart is marked down late (open)

- **Found by:** an independent model-run test of fleet operations.
- **Symptom:** The mark takes 33 to 36 s instead of 4 s, in d9e2014f too.
- **Likely cause:** `Overlay::handle_dial_failed` takes a new incarnation between two failed dials for a refutation, and applies `FIRST_MARK_DELAY`.
- **No fix was tried:** The delay bounds the floods of a non-transitive partition, and a member's entry does not distinguish a restart from a refutation.
