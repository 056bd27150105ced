# A dropped contribution returned after a kill on a slow disk

- **Found by:** an independent model-run test of [the fix for slow fsyncs](slow-fsync-withdraws-pool.md), which caused it.
- **Symptom:** With fsyncs of 10 s, a node served the version without a contribution, got SIGKILL, and served the contribution again. The retraction was either acknowledged by other nodes behind a partition, or on no disk.
- **Cause:** The retraction queued in memory behind a running fsync of the log, while the publisher already applied it.
- **Fix:** A `MergeJob` has the records of its late retractions. It first appends them to `records.late`, without an fsync, and fails if it cannot. A start applies them, appends them to the log and deletes the file.
  These are the records that the log was about to get, so a refused retraction still has no effect.
- **Tests:** `a_job_has_the_record_of_each_late_retraction_that_its_set_reflects`, `a_start_applies_the_late_records_of_the_previous_process`, `late_records_survive_a_partial_frame_and_a_failed_log`,
  and the scripts `slow_node_regains_acknowledged_retraction` and `dropped_contribution_returns_after_crash`. Only the scripts cover the job's call. The simulation has no such file, so each of its crashes loses these records.
- **Cost:** One append in a job with a new late retraction, and none on a healthy disk. The file grows by those records until the next start. Release 3e43869e and backups ignore it.
- **Limit:** A power loss before the fsync leaves an old disk, as in promise 28. If it hits every node with the retraction, that was never acknowledged, and its contribution returns.
  No design can both publish before an fsync and survive that. The alternatives are to serve the retracted contribution, or nothing, until the fsync ends.
