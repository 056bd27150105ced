# A fork onto an unmarked or forced derivative repeats deltas (open)

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** A fork has each delta twice if its base is (a) a version of a sibling pool to which the source's merge was pushed with `--force`, or (b) a long fine-tune of a Hub load of the source.
- **Cause:** (a) `check_repeated_training` trusts the records between bases with a common origin, and none links these contributions. (b) A base without a mark needs a correlation of 0.45.
- **Options:** No code was tried. Sampling (a) can refuse a repaired base, which resembles the next round's deltas. A limit on the slope for (b) [refuses independent releases](fork-refuses-pulled-independent-base.md). Either needs a way to declare a base independent.
- **Test:** `fork_onto_derived_base_repeats_deltas`, which is expected to fail.
