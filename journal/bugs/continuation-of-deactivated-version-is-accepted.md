# A continuation of a deactivated version is accepted

- **Found by:** reading the fixes for lineage.
- **Symptom:** A checkpoint that was trained from another node's download was accepted without `--parent` after a deactivation, and brought those contributions back.
- **Cause:** The node compared it only with its own downloads and the served version, which no longer resembled the parent.
- **Fix:** Every node holds the inactive payloads. The checkpoint is regressed on up to 16 deactivated ones of other teams, singly and together, given the served version and the team's own deltas. Three quarters of their share in the merge refuse it.
- **Cost:** While another team has an inactive contribution, a slot's first push and each one without a slot list the pool's current contributions and read those samples. No real model was measured.
- **Test:** `test_refuses_a_continuation_of_a_deactivated_download_from_another_node`.
- **Open:** A parent that is a small part of the served sum: `test_refuses_a_continuation_of_a_small_part_of_the_served_sum`, which is expected to fail. The same regression on live payloads would not close it, since later checkpoints replace those of the parent.
