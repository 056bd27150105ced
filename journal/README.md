# Journal

Each file is one design decision: the problem, the options that were tried with their numbers, and the choice. Figures and file names are those of the time of writing.
[bugs/](bugs) has one file for each bug, named after its script or test.
A script that a Rust or Python test covers is deleted from `testing/cases/bugs`. Commit `46d8cf44` has the deleted ones.

## The training load

- [The training load](training-load.md)
- [One design for the training load](training-load-design.md)
- [The training load on separate machines](training-load-on-machines.md)
- [The tail of the training load on separate machines](slow-members-on-machines.md)
- [Where a burst's time goes on real links](bursts-on-real-links.md)
- [The time of one shared version](version-latency.md)
- [The bytes of patches between nodes](patch-bytes.md)
- [The limits of the kernels](kernel-limits.md)
- [Cuts: agreeing on the next set](cuts.md)
- [`train-local` with slow members and small disks](train-local-with-slow-members.md)
- [Slow members of a cell](slow-members.md)
- [Pipelined stripes](pipelined-stripes.md)
- [Sets that few members ask for](derived-sets.md)
- [Where a shared version waits](where-a-shared-version-waits.md)
- [Shared merges](shared-merges.md)
- [The order of payloads on limited links](payload-order.md)
- [The decode queue](decode-queue.md)
- [Two levels of verification](two-level-verification.md)
- [The push pipeline](push-pipeline.md)
- [The upload's connections, its head and its seeding](upload-connections.md)
- [The round trips of a write](write-round-trips.md)
- [Page faults, fsyncs and import order in a burst](page-faults-in-bursts.md)

## The merge

- [Merge arithmetic](merge-arithmetic.md)
- [Merge spec 2](merge-spec-2.md)
- [Mask modes](mask-modes.md)
- [The incremental engine: accumulators, checkpoints and optimizations](merge-engine.md)
- [Sparse updates of the sums](sparse-merge-updates.md)
- [Merges of gigabyte models](large-merges.md)
- [Bounding the merge's memory and concurrency, and cancelling a merge](merge-resources.md)
- [Caches and buffers as shares of the memory limit](memory-shares.md)
- [Models in memory](models-in-memory.md)
- [A model of half a node's memory](model-blocks.md)

## Payloads

- [A payload's id, its stored blob and an upload's key](payload-identity.md)
- [Payload codecs](payload-codecs.md)
- [Chained frames](chained-frames.md)
- [Adapters are not chained](unchained-adapters.md)
- [Holding chained payloads](holding-chains.md)
- [The client's reference for a slot's next push](client-slot-cache.md)
- [Chains on a full disk](chains-on-a-full-disk.md)
- [The evidence for deleting or confirming a payload file](payload-file-evidence.md)
- [Payload distribution](payload-distribution.md)
- [The transport's CPU time per byte](bulk-transport.md)
- [Distribution in bursts, with slow nodes and in a heal](bursts-and-slow-nodes.md)
- [Telling a missing payload from a lost one](missing-payloads.md)
- [Payloads that no node can supply, and pools that cannot be merged](unavailable-payloads.md)

## Writes

- [Conditional writes on a connected fleet](conditional-writes.md)
- [The record log and small payloads](small-writes.md)
- [Pins and restores that change nothing](unchanged-pins-and-restores.md)
- [Acknowledging a large push](large-writes.md)
- [The time from a write to its publication](write-latency.md)
- [Write timeouts: refusing in 5 s, and waiting for a second region](write-timeouts.md)
- [Checking a write against its replicas' records](write-guards.md)
- [Removals without a lease](unleased-removals.md)
- [Versions with a part of a write](partial-writes.md)
- [Synchronized answers: what a node may say without its peers](synchronized-answers.md)
- [Handing over data at a shutdown, and counting what one region has](handover-and-single-region-writes.md)
- [Waits, lag and team-wide writes that reported too much](reports-of-slot-writes.md)

## Slots, versions and channels

- [Slots on top of the observed-remove set](slots.md)
- [Selecting the set that a node publishes](selecting-sets.md)
- [Publishing under a stream of retractions](publishing.md)
- [The outcome of a write, and writes that change nothing](write-outcomes.md)
- [The slots of a version](version-slots.md)
- [Pins and old versions](pins-and-old-versions.md)
- [Channels, and versions on request](channels.md)
- [Telling a channel's readers about a retraction](channel-retractions.md)
- [Reversible deletion, and writes that name their pool](pool-deletion.md)

## Inputs and lineage

- [Real checkpoints, the base's files and the Python package](checkpoints.md)
- [Inputs in the form that transformers loads](loaded-forms.md)
- [Tied tensors and configs](ties-and-configs.md)
- [Inputs that gave a wrong model](wrong-conversions.md)
- [Pushing what was trained](pushing-what-was-trained.md)
- [Detecting a checkpoint that was trained from a merge](lineage.md)
- [Rounds: folding a version into a base](rounds.md)
- [Refusing training that a base contains](folded-runs.md)
- [What a base contains](base-contents.md)
- [The start of a resumed run](run-starts.md)
- [Comparing a run's start on all ranks](start-comparison.md)

## Readers

- [Resumable, verified downloads at curl's speed](downloads.md)
- [Running downloads](running-downloads.md)
- [Ranges and redirects of a name](ranged-reads.md)
- [Serving one model to many clients](model-serving.md)
- [A pulled directory has one whole version](pull-output.md)
- [Patches for readers](patches.md)
- [Patches from any node, and after a retraction](patches-from-any-node.md)
- [A follower that never goes back past a removal](follower-removals.md)
- [Following a version in a loaded model](in-place-followers.md)
- [Derived state of live models](derived-state-of-live-models.md)

## Teams, audit and keys

- [Who may retract and resubmit](team-rights.md)
- [Policies, team-wide writes and forks](governance.md)
- [Attributing writes](attribution.md)
- [Annotations and requirements](annotations.md)
- [Blame, channel updates and cards are built from variants](shipping-by-variants.md)
- [Revoking tokens without a leader](token-revocation.md)
- [Keys that change on a running fleet](key-rotation.md)

## Membership and the fleet

- [The formats of wire version 7](formats-of-wire-7.md)
- [Membership: a replicated directory over fixed links](membership.md)
- [A member is a node id, and leaves by a record](members-by-node-id.md)
- [A fleet has an identity](fleet-identity.md)
- [Founders, unions and copies are stored, not inferred](inferred-identity.md)
- [Ephemeral nodes](ephemeral-nodes.md)
- [Finding missing records](anti-entropy.md)
- [Cold starts: waiting for a fleet that the seeds don't know of](cold-start.md)
- [Cold starts: a majority, and the highest record count](cold-start-majority.md)
- [Fleet-wide queries](fleet-queries.md)
- [Alerting on a fleet that disagrees](fleet-disagreement.md)
- [The fleet page](fleet-page.md)
- [Rolling upgrades](upgrades.md)
- [Backups](backups.md)
- [Committing a backup](backup-commits.md)
- [Backups of a busy fleet](backups-under-load.md)

## Overload and slow nodes

- [Back-pressure](back-pressure.md)
- [Sharing a node among teams](fair-limits.md)
- [Readiness of a node that lags](max-lag.md)
- [A slot that is replaced faster than a link carries it](saturated-links.md)
- [The first burst with a slow node](first-burst-with-a-slow-node.md)
- [Slow paths between regions](slow-paths.md)
- [Slow replicas, and the read-back of links](slow-replicas.md)
- [Ending connections that make no progress](stalled-connections.md)
- [Writes that stall for 20 s on an overloaded machine](stalls-under-load.md)

## Disks and history

- [Read errors are not damage](read-errors.md)
- [Retention: typed holds, ages and the eviction order](retention.md)
- [Eviction and holds](eviction-and-holds.md)
- [Deferred copies of retained files](deferred-copies.md)
- [Full disks](full-disks.md)
- [Free space beside retained payloads](disk-headroom.md)
- [The rate of retained copies, and the threads of file work](retained-copy-rate-and-threads.md)
- [A history that survives power losses and replaced nodes](durable-history.md)
- [The cost of replaced contributions](history-cost.md)
- [Old records out of memory](old-records.md)
- [Old records outside the lock](old-records-outside-the-lock.md)

## Structure of the code

- [The components of the state machine](protocol-components.md)
- [The node's components](node-components.md)
- [1,000 nodes on one machine](node-footprint.md)
- [The order of the manual](manual.md)
- [Contradictions of the manual of 3e43869e](contradictions-of-the-manual.md)
- [The gaps that release 3e43869e admitted](admitted-gaps.md)

## Tests and benchmarks

- [Deterministic simulation](simulation.md)
- [Fault testing on real processes](fault-testing.md)
- [How many tests run at once](test-concurrency.md)
- [Injection points for the deliberate defects](injected-defects.md)
- [Checking slots and channels from outside](checking-slots.md)
- [The independent history check](independent-history-check.md)
- [The checks of publishing](checks-of-publishing.md)
- [Review of replaced checks](review-of-replaced-checks.md)
- [Review of replaced checks for wire 7](review-of-replaced-checks-for-wire-7.md)
- [Review of replaced checks for slow members and guards](review-of-replaced-checks-for-slow-members-and-guards.md)
- [Review of replaced checks for limits](review-of-replaced-checks-for-limits.md)
- [Review of replaced checks for reservations, seeds and memory](review-of-replaced-checks-for-reservations.md)
- [Review of replaced checks for inputs](review-of-replaced-checks-for-inputs.md)
- [Review of replaced checks for duplicates](review-of-replaced-checks-for-duplicates.md)
- [Review of replaced checks for teams and histories](review-of-replaced-checks-for-teams.md)
- [The baseline](baseline.md)
- [Benchmarks on hundreds of machines](large-benchmarks.md)
- [Earlier benchmarks](earlier-benchmarks.md)
- [Cost of the correctness fixes](cost-of-the-correctness-fixes.md)
