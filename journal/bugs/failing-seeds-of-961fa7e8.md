# Failing seeds of `961fa7e8`

All but 510003675 replay on that commit. None lost a write. Each fix changes the schedules, so each has a test that needs no seed.

## 942000102 with `--sharing`: a bound file counted as decoded (product)

`PublishedWithPayload`. A start marked files as undecoded only in a finalized fleet, and this node's damaged log lacked the finalization. A file that it held by a binding alone could then be a replica's copy.

| Option | Result |
|---|---|
| Mark the files when the finalization arrives | Rejected. The node can be a replica before that |
| Always mark them | Rejected. During an upgrade, each restart would cost a decoding of the base in the next write |
| Mark them, and unmark them if the catch-up ends without a finalization (chosen) | The test passes |

Test: `a_start_without_the_finalization_takes_files_for_decoded_only_if_the_fleet_lacks_it_too`.

## 1065 with `--ephemeral`, 941000776, and 942000613 with `--sharing`: a miscomputing node beside a silent owner (product)

`NoStarvation` and `SharedMergeEnds`. The first guess was a missing second vote. The traces showed four causes. That of 942000613 shows only a stalled merge, so its cause is inferred.

| Cause | Test |
|---|---|
| A stripe that a fallback had accepted stayed after two peers had contradicted it. The node published it, and reported those peers as outvoted | `two_late_peers_outvote_a_stripe_that_a_fallback_has_accepted` |
| Outvoted members used up the limit of suspects, so the silent owner delayed the next merge too | `outvoted_members_do_not_displace_a_late_one_from_the_suspects` |
| The silent owner's replacements were asked at the deadline, and counted as slow. So many slow members mean load, and none became a suspect | `replacements_that_were_asked_at_the_deadline_are_not_suspects` |
| After its deadline, an outvoted node still waited for the patch of the silent owner, although two others had it | `an_outvoted_node_waits_for_no_silent_owner_in_a_fallback` |

## 941000585: a rollback ended a write's timeout (product)

`NoStarvation`. A write waited for one job, was deferred by the next, and then got a third of full length, each of 2.1 s. The time beyond its cut timeout should have shortened the third.
A rollback ends the following of cuts, and that had discarded the time. Test: `a_deferred_write_stays_overdue_when_a_rollback_arrives`.

## 941000158: a tie through a staging (product)

`SlotOrder`. A plain push was staged for a slot and then retracted, and the retraction's job also advanced that slot. Only slots with a write that names a contribution are tied to it now.
Test: `the_job_of_a_retraction_defers_a_slot_for_which_its_contribution_is_only_staged`.

## 821000206 with `--sharing`: two groups of a starting fleet (product)

`Convergence`. `--whole-fleet-start` skips the wait in which a node probes all its seeds, so two groups around different seeds caught up without knowing each other.
Such a start without records now dials each seed that is no live member, and waits for the results. The later group's dial finds the earlier one.
Deriving the fleet id from the seeds was rejected: a fleet that is rebuilt at the same addresses would accept its predecessor's disks.

Test: `a_starting_group_dials_every_seed_before_its_first_write`.

## 510003675 and 941001543: two unfinalized sides with few common members (product)

Sides without a common record linked only if one knew most of the other's members. A single common member was no proof, since nodes that met while they were empty may join two fleets.
A node that adopts a fleet without an id now forgets its members, so a common member proves a common origin. The hello names the 8 members that have been down longest, which are of the other side or older than the partition.
The rule applies only if neither fleet has an id. Links with wire 5 unite such fleets without any check.

A node that stops between its adoption and its catch-up still has its earlier list of members.

Tests: `sides_without_a_common_record_heal_after_each_has_gained_a_majority_of_new_nodes`, which was an expected failure, and `a_node_forgets_its_members_when_it_adopts_a_fleet_without_an_id`.

## 942001662 with `--sharing`: a replaced contribution returned (product)

`SlotOrder`. A slot's served contribution was retracted while a rollback that empties the slot waited, and the slot showed its predecessor. It has that one neither before nor after the rollback.
The first guess was an error of the oracle, since it allowed the same in a job with all writes. Such a rollback now supersedes no retraction, and the oracle reports the predecessor in every job.

Test: `a_retraction_returns_no_replaced_contribution_to_a_slot_that_a_waiting_rollback_empties`.

## 943003459, on `de75584b`: a union without its derived record (product)

`RefusedWriteInvisible`. A union's record has its author, and so is not the record that writes and adoptions derive from a fleet id. An unrelated write later created that one.
A union now stores both. Test: `a_union_also_stores_the_derived_record_of_its_id`.

## 943500205 with `--sharing`, on `de75584b`: a received search started another (product)

`BoundedIdleTraffic`. Five of 15 nodes searched the fleet for one lost payload within 50 ms, and each flooded its report too. Two of them started in the event that delivered the first node's query:
their search check was due, and ran before the answer that postpones their own search. A node now answers received searches first. Nodes that no query has reached yet can still search concurrently.

Test: `a_received_background_search_postpones_one_that_is_due_in_the_same_event`.

## Errors of the simulation

| Seed | Error | Test |
|---|---|---|
| 831000515 with `--sharing` | `NoLeak` expected the repair of a link that one pool had retracted and another had purged. Nodes withhold both kinds. The final checks now treat both alike, and so also require the deletion of a purged link | `a_purged_link_of_a_lost_payload_is_not_repaired` |
| 941001734 | The operator declared no start, since it counted only the members on the disks. The nodes also knew one that a clone had overwritten before any disk listed it | `the_operator_counts_a_new_node_that_a_clone_has_overwritten_before_any_disk_listed_it` |
| 943501908 with `--sharing`, on `de75584b` | `InactiveExcluded`. A slot was empty, and a waiting rollback empties it too, so the last version may have had that. A cut then added the slot's earlier push, which the oracle sought only in other slots. It now checks such a slot by the rules of every job | `a_cut_may_add_a_contribution_to_an_empty_slot_that_a_waiting_rollback_empties` |
| 943002333, on `de75584b` | `SafeEviction` lets a node evict for a slot's earlier push while a rollback waits for a live payload. It took that payload for present, since its files were intact. But a read of its link had failed, and the node was repairing it | `an_intact_payload_must_be_fetched_only_during_the_repair_after_a_failed_read` |
| 943003139, on `de75584b` | `NoLeak`. Two sides of a partition purged a pool. One purge had an unknown outcome, and clones overwrote its records. The oracle still expected the deletion of what only that purge had observed. After such a loss it now expects only what the remaining attempt has observed | `a_pool_may_keep_only_what_a_lost_and_unacknowledged_attempt_alone_has_observed` |
| 943506797 with `--sharing`, on `de75584b` | `SafeEviction`. A node with a full disk evicted a replaced payload during its rebase, and deleted the rebase's output file 0.8 s later. The oracle took that for a second eviction, without a shortage. Keeping the output was rejected, since it would undo the eviction. The oracle now exempts that one file, if it has accepted the eviction during that rebase | `a_payload_that_is_evicted_during_its_rebase_stays_evicted` |
