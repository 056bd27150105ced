# A slow read of an old record stops a node (fixed in part)

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** With over 65,536 records, one slow read of `records.log` stopped every response, also of `/healthz`. An `audit` or a push to an old pool triggered it.
- **Cause:** `LogArchive::read_record` was called under the node's lock.
- **Fix:** [The records are loaded while the state is unlocked](../old-records-outside-the-lock.md): for audits, pages of contributions, lookups with a refresh, anti-entropy, prepares, stored records, and the plans of pushes, removals, rollbacks and promotions.
- **Open:** Other reads remain under the lock. They are those of a start until its catch-up, of a tick that derives an evicted entry, of a slot whose node holds none of its last 64 payloads, of a purge, of the plans of forks, pins and restores,
  and of requests that look up an old contribution directly. A tick cannot have a dry run; it would need the entries of every held payload to stay in memory.
- **Test:** `hung_read_of_old_record_stops_node`, also with `--push`, `an_event_reads_only_the_records_that_its_dry_runs_have_found` and `an_interruptible_read_needs_a_load_whose_failure_is_returned`.
  `a_purge_reads_no_record_under_the_lock` is expected to fail.
