# A full disk never rebased for a push

- **Found by:** An independent model-run test of storage.
- **Symptom:** A node whose retained payloads were all links refused every push with `disk_full`, and started no rebase.
- **Cause:** The driver asked the state machine for space only if an eviction could free enough, and only that request noted a shortage.
- **Fix:** Every allocation of a write that fails for space sends `SpaceRefused`. The node rebases if that would free enough. Such a rebase evicts no payload for its own file, since the write may be invalid.
- **Test:** `a_refusal_for_space_causes_a_rebase_only_if_that_frees_enough` in `testing/sim/src/chain_tests.rs`, and the script of this name.
- **Cost:** The first attempts of the push are still refused, until the rebase has ended.
