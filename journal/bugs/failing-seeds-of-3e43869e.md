# Failing seeds of 3e43869e

Of the 10,000 seeds from 961000000, 4 fail. Of the 10,000 from 962000000 with `--sharing --chains`, 8 fail. An independent model-run diagnosis gave each a verdict.
A change of the protocol reshuffles the seeds, so each correction of the oracle or the operator was applied to 3e43869e, where its seed then passed.

| Seed | Check | Cause | Fix | Test |
|---|---|---|---|---|
| 961008171, 961001211 | `NoLostWrite` | The product | [Failed fsyncs](failed-fsync-deletes-durable-copy.md) and [uploads](upload-replaces-intact-copy-with-damaged-chain.md) | There |
| 962004845, 961006605 | `Availability`, `Convergence` | The product | [A dial that reaches another node](member-at-reused-address-is-marked-down-late.md) | Also `a_member_that_a_clone_replaces_during_an_upgrade_is_marked_down_by_both_releases` |
| 962005500 | `RetractionIsFinal` | The product | [Superseded revisions](promotion-accepts-superseded-revision.md) | There |
| 962009044 | `NoLeak` | The product | [Empty restored files](seed-962009044.md) | There |
| 962008056 | `BoundedIdleTraffic` | The product | [Idle traffic](lost-blobs-cause-idle-traffic.md) | There |
| 962002950 | `PreviousRelease` | The simulation cloned a disk that had never started | The fault skips such a disk | None |
| 962004036 | `Convergence` | Clones had left both fleets with 2 node ids, so neither could write a union. The diagnosis had seen only one of them | The operator replaces a clone by a new node, and sends a union only to a fleet with a quorum | `two_fleets_with_two_node_ids_each_are_united_after_the_operator_has_added_a_node` |
| 961007843 | `AtomicRollback` | The oracle took a contribution whose payload was lost for one that a rollback had deselected | An absence is no evidence if the node lacks the payload and its last version had the slot empty | `only_a_payload_that_the_last_version_had_shows_its_deselection_by_its_absence` |
| 962001097 | `AtomicRollback` | The rollback emptied a slot whose contribution another slot kept, so the node published it without a job | A rollback that changes no set counts as published | `a_rollback_counts_as_published_only_if_it_changes_no_set` |
| 962009980 | `AtomicRollback` | The oracle attributed each removal of a cut to the slot's head, although an earlier write explained it | An earlier value counts, unless its batch also deselects a contribution that the job keeps | `a_cut_may_remove_a_contribution_for_a_write_before_a_waiting_rollback` |

Each test of `AtomicRollback` also has a defective job that the oracle still reports.
