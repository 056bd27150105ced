# A stream of retractions stopped a pool on every node

- **Found by:** an independent model-run reading of what the journal admits. It was the cost of [an earlier fix](new-version-after-acknowledged-retraction.md).
- **Symptom:** While a script retracted contributions one by one, nodes published nothing. After 3 s plus two merges, all answered 503 and were unready.
- **Cause:** Each retraction discards the running merge, and nothing made the script wait for one.
- **Fix:** [Back-pressure](../../docs/internals/publishing.md#retractions). A node that is about to be outpaced floods a pause, and entry nodes keep new retractions in phase one until it has published.
  No record exists then, so no version has a contribution whose retraction was received or acknowledged. The withdrawal remains for a merge that outlasts the pause.
  It now needs a job that is invalidated over 2 s after the first discarded one, since a pause takes that long to act.
- **Tests:** `a_stream_of_retractions_pauses_until_the_slowest_node_has_published`, the scenario `retraction-stream`, and the script `retraction_stream_stops_pool`.
  The scenario required a withdrawal. It now permits no failed read and no unready node, and requires a version of each node during each stream.
  The simulation's `PromptRetraction` requires the withdrawal under the new condition, and `the_wait_of_a_shared_merge_does_not_delay_the_withdrawal_of_an_outpaced_pool` has one more discarded job.
- **Cost:** A retraction that follows two others within a merge's time may wait up to 20 s, also for one slow node. A pause outlasts the last version by up to 1.5 s. Nodes of 3e43869e neither delay retractions nor forward pauses.

| Rejected option | Why |
|---|---|
| Serve the last version until the stream ends | The brief permits it, but retracted contributions would be served without a limit, and pushes would starve |
| Publish a merge although one of its contributions was retracted meanwhile | That was the earlier bug |
| Let each entry node wait for its own version only | A slightly slower node would never finish a merge |

## The failed merges on 494 machines

[That run](../slow-members-on-machines.md#result-on-494-machines) logged 70 merges that failed on a deleted payload, during a stream of pushes and retractions.

- A node's own job keeps its payloads: `ReadySet::may_subtract_payload` covers each one that leaves the running job's set.
- The stripes that it computes for a peer or a warm-up have no such hold on a retracted payload. Their session checks once that the payloads are held, and the collector deletes one 200 ms after its retraction.
  A later stripe then fails to open it, and logged "merge failed". The session is refused, and its requester discards that set anyway once it has the retraction.
- That refusal is no longer logged as a failure. `a_payload_that_is_deleted_during_a_peers_session_refuses_it_without_a_read_error` shows the sequence.
- This cause is inferred. Three such streams on 6 local nodes that shared their merges, with about 1,500 retractions, logged no such warning.
