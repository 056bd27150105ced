# The count of one region ignores the loss of the other (open)

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** 45 s after every node of the second region was destroyed, `mergemesh_single_region_payloads` was still 0.
- **Cause:** `RegionGaps` deletes an item at its first confirmation, and [does not remember who gave it](../admitted-gaps.md#attempts).
- **Possible fix:** Count every item again once a remote member is removed, or answers with a new node id.
- **Test:** `single_region_metric_ignores_lost_region`, an expected failure.
