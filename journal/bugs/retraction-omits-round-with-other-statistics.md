# A retraction omits a round with the same checkpoint

- **Found by:** reading the fixes for lineage.
- **Symptom:** A checkpoint with running statistics was live in two rounds. Its retraction in one did not list the other under `live_in`.
- **Cause:** It has another payload in each round, and no record links them.
- **Fix:** For a base with running statistics, `live_in` also lists each ancestor or descendant with another base that has a live contribution of the same team, start and size.
- **Cost:** That may be another checkpoint of the team from that start. The retraction reads the team's live contributions in those pools.
- **Test:** `test_a_retraction_lists_a_later_round_with_the_same_running_statistics`.
- **Rejected:** Storing the push's `earlier_payloads` needs a new record kind, and would not cover stored pushes.
