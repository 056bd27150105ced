# An ephemeral node refused a push after a deleted round

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** It asked for `--parent base`, although the fleet retained that round.
- **Cause:** It holds no retained file, and took its own lack of the team's folded payload for the fleet's.
- **Fix:** If the push depends on that payload, the node fetches it, as it does a deleted base. The query states that with `has_unchecked_factors` and `has_unchecked_weights`.
- **Cost:** Such a push waits up to 8 s for the payload. If that is gone, the push is refused as before. If it takes longer, [the client retries](ephemeral-node-reports-slow-folded-payload-deleted.md).
- **Test:** `ephemeral_node_refuses_push_after_deleted_round`.
