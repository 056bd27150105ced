# Promotions stayed in memory

- **Found by:** reading `Channel` after [annotations](../annotations.md) had shown the same growth.
- **Symptom:** Each past promotion took 1,528 bytes of heap, measured over 20,000. A start applied every promotion again. The target of 250 MiB after 1.1 million pushes leaves 43 bytes for each.
- **Cause:** A channel kept each promotion's record and its decoded form, and the snapshot had no channels.
- **Fix:** A channel keeps only its tips, and the observed ids that may not have arrived. Two lazy maps find past promotions by request and by set digest, and the snapshot has them.
- **Test:** `a_past_promotion_costs_little_memory` and `a_start_applies_few_promotions` in `crates/crdt/tests/history_cost.rs`.
- **Cost:** No index has the observed heads. So an unavailable node answers `outcome_unknown` instead of `refused` to a promotion with a stale `head` and neither a digest nor a request id, if its team has ever promoted to that channel.
  Each conflict or repeated attempt leaves one id in memory.
