# An ephemeral node's unfinished adoption starts a stale fleet (open)

- **Found by:** an independent model-run test of the fixes for cold starts.
- **Symptom:** In a cut-off site, an ephemeral node copies a stale member's records and restarts. Three empty nodes then start as a fleet, and serve a retracted contribution.
- **Cause:** Its disk lists no member, and an ephemeral node sends no start report, so [the mark of its adoption](restarted-empty-nodes-serve-stale-records.md) has no effect.
- **Options:** No node should adopt a fleet from an ephemeral node that has not caught up and knows no persistent member. No fix has been tried.
- **Test:** `unfinished_ephemeral_adoption_starts_stale_fleet`, an expected failure.
