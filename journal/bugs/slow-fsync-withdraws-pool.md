# Slow fsyncs withdrew a pool during a retraction

- **Found by:** an independent model-run test of earlier leads, and [a failed run of the fault scenarios](../test-concurrency.md).
- **Symptom:** With fsyncs of 3 s, all 3 nodes answered `catching_up` for about 4 s.
- **Cause:** The merge waited for the retraction's fsync, and a node withdrew the pool after 1.75 s of that. The version then waited for a second fsync, that of its entry in the history.
- **Fix:** Once any record has waited 1 s, publishers treat the contributions of all received retractions as retracted. A job with a removal, or a cancelled one, stops waiting for an fsync of the history that has run for 1 s.
  The pool is withdrawn only if neither the fsync nor a version follows within 15 s plus two merges, as on a frozen file system, or if the disk refuses the record.
- **A refused retraction has no effect.** A record leaves its entry node only in phase two, after which no write is refused. Only the selection of sets sees an unstored one, so no payload is deleted and no plan changes.
- **Tests:** `a_slow_disk_publishes_received_retractions_and_keeps_their_payloads`, `a_stream_of_retractions_withdraws_no_pool_on_slow_disks`, the scenario `slow-fsyncs`, and the scripts `slow_fsync_withdraws_pool` and `retraction_waits_for_stalled_fsync`.

## Cost

- A node that loses power before the fsync has an old disk, so a contribution can return after a version without it. [A kill did that too](dropped-contribution-returns-after-kill.md), until a later fix.
  Waiting for 1 s keeps healthy disks out of this case.
- A power loss during such an fsync removes that version from the node's history.
- A disk that hangs serves the contribution for 16 s plus two merges, instead of 1.75 s. It is unready after 5 s, as before.

A first form of `slow-fsyncs` delayed every fsync by 3 s under the heavy load. FUSE serializes those of one directory with its lookups, so the queue grew without a limit and merges could not open their payloads.
One of 8 nodes withdrew the pool after 36 s. That is a disk without throughput, so the scenario now stalls all fsyncs until one moment, as in the failed run. The scripts delay every fsync, with `strace`.

## Replaced checks

| Check | Before | Now |
|---|---|---|
| `a_disk_that_hangs_ends_the_readiness_and_then_stops_the_pool_of_a_retraction` | A withdrawal between 1.5 and 2 s | Between 16 and 16.25 s, if the job hangs too |
| The simulation's `PromptRetraction` | A withdrawal 2.5 s after an unstored retraction | The same if it is refused, or if no job runs. Otherwise 16.75 s plus two merges |
| Its checks of sets and slots | Only stored retractions explain an omission | So do received ones, if a record had waited for 1 s |

## Rejected

| Option | Why not |
|---|---|
| Withdraw if no version follows within 3 s plus two merges | Built first. `slow-fsyncs` failed on every node, since there a write waits for a running fsync of its file or directory |
| Apply the record to the pools before its fsync | Payloads would be deleted for a retraction that may be lost |
| Serve the old version until some peer has stored the retraction | No contribution could return. But a stalled side of a partition would serve an acknowledged retraction without a limit |
| Omit the contribution although the retraction's batch is not stored | The version would have a part of a team's removal, or a gap in a replaced slot |

## Open

The last case still withdraws the pool after 1.75 s. Slots are evaluated from stored records only, so a fix needs a second, speculative state of the pool. `a_late_retraction_with_a_late_batch_withdraws_no_pool` is its expected failure.
