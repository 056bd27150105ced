# A restored adapter escapes the sample of its folded delta

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** Folded training counted twice if the adapter was restored from (a) an earlier checkpoint or (b) an earlier round, or was pushed (c) after `merge_and_unload()` or (d) to another slot.
- **Cause:** Only factors were compared, by their slope on their slot's last folded payload.
- **Fix:** (a) [A correlation of 0.5](../run-starts.md#adapters-from-an-earlier-checkpoint) refuses them too. (b) The slot's last 4 folded payloads are compared, as far as the node holds them.
- **Cost:** More new adapters with a fixed seed and similar data need `--parent base`.
- **Test:** `test_refuses_restored_factors_that_differ_from_the_last_folded_payload`.
- **Open:** (c) and (d): `restored_adapter_escapes_folded_sample`, which is expected to fail. No code was tried. A dense checkpoint has no random factor, so the same test would refuse a full fine-tune that learns the same in each round. Comparing other slots would refuse a team's parallel runs with one seed.
