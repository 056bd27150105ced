# An ephemeral node reported a slow folded payload as deleted

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A push after a deleted round got the final `invalid_payload`, if the team's folded payload needed over 8 s to reach the node.
- **Cause:** [The node's wait](ephemeral-node-refuses-push-after-deleted-round.md) ended with `lacks_folded_payload` at its timeout too.
- **Fix:** It answers `catching_up` unless it holds the payload or a search has shown that it is gone, as it does for a deleted round's base.
- **Cost:** The push waits for the payload, up to the client's retry timeout. A node without room for it answers `catching_up` too, so the client tries another one.
- **Test:** `is_catching_up_until_it_has_fetched_a_folded_payload`.
