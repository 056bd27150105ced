# An ephemeral node's unfinished adoption started a stale fleet

- **Found by:** an independent model-run test of the fixes for cold starts.
- **Symptom:** In a cut-off site, an ephemeral node copied a stale member's records and restarted. Three empty nodes then started as a fleet, and served a retracted contribution.
- **Cause:** Its disk listed no member, and an ephemeral node sends no start report, so [the mark of its adoption](restarted-empty-nodes-serve-stale-records.md) had no effect.
- **Fix:** Until it has caught up, such a node sends its hello only to a peer that has named a fleet. So no empty node adopts its fleet, whichever release that node has.
- **Cost:** An empty node whose only seed is such a node waits for that one's catch-up.
- **Test:** `an_ephemeral_node_that_has_restarted_during_an_adoption_gives_no_empty_node_its_fleet`, and the script `unfinished_ephemeral_adoption_starts_stale_fleet`.
