# Replacing nodes lost the pinned payloads of a deleted pool

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a rolling replacement between the 24 hours of replaced payloads and the 7 days of a deleted pool, `pool restore` gave `version_gone`.
- **Cause:** The backfill judged each payload before the pool's manifest had arrived, and so dropped the pinned ones by the shorter period.
- **Fix:** While a pool has a missing or unread manifest, each of its payloads has at least the period that this manifest could give it (`get_unclassified_period`). The backfill and the collector both use that.
- **Cost:** A node that never gets a deleted pool's manifest keeps that pool's replaced payloads for the longer period, within its share.
- **Test:** `a_backfill_copies_the_payloads_that_a_deleted_pools_missing_manifest_may_have`.
