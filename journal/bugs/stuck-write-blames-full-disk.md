# A stuck write got `disk_full` because of one unrelated node

- **Found by:** the simulation, with seed 173012040 on `653c3ffd`.
- **Symptom:** Six nodes with free space waited for a base that was behind a partition. After 30 s the write got `disk_full`, since a seventh was full.
- **Cause:** `is_space_the_cause` asked only whether the full nodes would have completed a quorum, not whether the others were one.
- **Fix:** Space is not the cause while 3 nodes that are not full answer.
- **Test:** `a_full_disk_is_not_the_cause_of_a_refusal_if_three_other_nodes_answer`.
- **Cost:** None.
