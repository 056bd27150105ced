# The oracle accepted errors because of unrelated faults

- **Found by:** An independent model-run review of the checks.
- **Symptom:** Any refusal passed after a run's first fault, and `disk_full` passed if any disk was full. Five slot errors, the `Keep` of an activation, the slots that a version records and the pinned payloads of a restore had no check.
- **Cause:** The excuses named no node, file or time.
- **Fix:** See [the excuses](../../testing/sim/README.md#excuses).
- **Test:** `the_oracle_reports_each_deliberate_defect_of_answers`, and `testing/sim/src/oracle/errors/tests.rs`.
- **Cost:** None in the product.

Stricter rules were tried, and showed two behaviors that the oracle still accepts:

- A node that a partition or a reset has left one link could refuse a write at once. [That is fixed](write-is-refused-before-any-dial.md).
- A write has one region if the only node of another region is a clone of one of its replicas.

`has_predecessor` skips an unpublished rollback only while the node lacks a record or a selected payload, or the job only retracts. `find_missed_write`
accepts no 2 stale contacts after 3 s with an unaffected link to an informed one. In the history checker, a fault that destroys no file excuses a rollback's
earlier writes for 60 s, on whichever node it was. The job's `is_deferring` excuses nothing: it selects a check that permits only the slots of retractions to change.
