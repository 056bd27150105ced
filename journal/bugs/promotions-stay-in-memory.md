# Promotions stay in memory

- **Found by:** reading `Channel` after [annotations](../annotations.md) had shown the same growth.
- **Symptom:** Each past promotion takes 1,528 bytes of heap, measured over 20,000. A start applies every promotion again. The target of 250 MiB after 1.1 million pushes leaves 43 bytes for each.
- **Cause:** A channel keeps each promotion's record and its decoded form, and the snapshot has no channels.
- **Open:** A `LazyMap` by id is not enough. A retry finds a promotion by its write id, an unguarded move by its digest, and `has_matching_promotion` by its team, each with a scan. The tips need the set of observed ids. Each of these needs an index in the snapshot.
- **Test:** `a_past_promotion_costs_little_memory` and `a_start_applies_few_promotions` in `crates/crdt/tests/history_cost.rs`, which are expected to fail.
