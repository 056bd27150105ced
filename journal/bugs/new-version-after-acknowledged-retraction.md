# New versions had contributions whose retractions were acknowledged

**Found by** an independent model-run test of the limits that the journal and the documents admit.

**How it showed.** Under a stream of retractions, a slow node published new versions with contributions whose retractions had been acknowledged a merge earlier.

**Cause.** After wasted merges, `must_defer` kept retractions from the disk until the running merge was published ([publishing.md](../publishing.md)).
Even without that, a merge that ended during a retraction's fsync was published.

**Fix.** The deferral is gone, with `ReplicaStatus::Deferred`. A result is also discarded if the retraction of one of its contributions is still on its way to the disk.
A node whose job is discarded 3 s plus two merges after a retraction from its served version withdraws that version, and is not ready until a job succeeds.
The merger is unchanged: a cancelled job already keeps the tiles that it has finished. Withdrawing after a fixed number of cancellations was rejected, since
three retractions by hand would then take a fleet with long merges out of service.

**Tests.** `a_retraction_that_is_not_stored_yet_discards_the_result`, `an_outpaced_pool_is_withdrawn_until_a_gap_between_retractions`, the simulation's
`RetractionIsFinal`, the scenario `retraction-stream`, and the script `new_version_after_acknowledged_retraction`.

**Cost.** Availability. While retractions leave no gap of one merge, nothing is published for the pool, pushes included, and every node that they outpace
is unready. `retract --team` is one write, and does not have that effect. A retraction's acknowledgement no longer waits for a merge.
