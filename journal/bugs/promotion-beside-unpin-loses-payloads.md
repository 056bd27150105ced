# A promotion beside an unpin lost its payloads

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** With slow fsyncs, every node evicted a replaced payload between the unpin of a version and its promotion.
- **Cause:** The promotion of a pinned version leased no payload.
- **Fix:** It holds those that its replicas have, without waiting for the others.
- **Test:** `a_pin_awaits_its_replaced_payloads_and_retains_its_live_ones` in `crates/protocol/src/write/plan/pinned_payloads.rs`.
- **Cost:** None.
