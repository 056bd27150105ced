# A read error at a start evicted the pinned payloads of a deleted pool

- **Found by:** an independent model-run test of the core.
- **Symptom:** Nodes that could not read a pin's manifest for 3 s deleted its replaced payload, and `pool restore` gave `version_gone`.
- **Cause:** A deleted pool's missing manifest gave no hold, so its payloads expired by the shorter period.
- **Fix:** [They get the longer period](replacement-drops-pinned-payloads-of-deleted-pool.md) while the manifest is missing.
- **Test:** `a_deleted_pools_missing_manifest_gives_its_payloads_the_longer_period`.
