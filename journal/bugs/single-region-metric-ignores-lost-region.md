# The count of one region ignores the loss of the other (open)

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** 45 s after every node of the second region was destroyed, `mergemesh_single_region_payloads` was still 0.
- **Cause:** `RegionGaps` deletes an item at its first confirmation, and [does not remember who gave it](../admitted-gaps.md#attempts).
- **Partial fix:** A node counts every item again once each remote member that it knew at the last such count is replaced or removed. So the count covers the time in which the replacements copy.
- **Cost:** After a rolling replacement of all remote members, each node asks about all of its items once more, as after a start. A peer of the same region that learns of the replacement much later can pass on an outdated confirmation.
- **Why the rest is open:** Until a replacement answers, the survivors see the same events as in a partition. There the count must cover only the new writes, as `an_isolated_region_counts_its_new_writes_also_after_a_restart` asserts.
- **Tests:** `a_payload_counts_again_until_the_replacements_of_the_other_region_have_it`, and `single_region_metric_ignores_lost_region`, an expected failure.
