# The gaps that release 3e43869e admitted

A model read the journal, the manual and the tests of `3e43869e`, and listed each admitted loss, wrong answer, security gap, crash, hang and refusal. This page has the state of each.
Missed bounds of time and memory are in [the benchmarks](../docs/benchmarks.md).

| State | Meaning |
|---|---|
| Fixed | The linked entry has the fix. The named test exists, or the named code was read; the tests were not run again for this page |
| Open | A fix may exist. It is a [known issue](../README.md#known-issues), with the named expected failure or with none |
| No fix | Two cases that need different results give a node or a client the same inputs |
| Design | The linked page documents it. If a user would call it a loss or a wrong answer, it is under [the limits](../README.md#limits), like each such row without a fix |

"The input tests" are the `xfail` cases of `python/tests/test_undetected_inputs.py`. [The attempts](#attempts) are below the table.

| Name | What happens | State |
|---|---|---|
| **Loss of confirmed data** | | |
| damaged_retracted_link_loses_successor | A live push is lost with its damaged, retracted link | [Fixed](bugs/damaged-retracted-link-loses-successor.md): `a_retracted_link_with_another_damaged_chunk_on_each_node_is_repaired_for_its_successor` |
| deactivation_acknowledged_with_one_copy | One replica has a deactivation's payload, or an unpin's base | [Fixed](bugs/deactivation-acknowledged-with-one-copy.md): `a_deactivation_exempts_no_replica_from_its_payload`. Design for the unpin, which must pass full disks, and whose base was durable before ([promise 3](../docs/internals/promises.md#durability-p1)) |
| rollback_payloads_evicted_early | Replaced payloads go before 24 h | [Design](../docs/reference/retention.md): a full disk would otherwise refuse new pushes. A pin keeps them |
| deleted_pool_evicted_before_its_period | A deleted pool's files go before 7 days | [Design](../docs/reference/pools.md#deletion), for the same reason |
| upgrade_rollback_leaves_no_payload | A rollback across a partition leaves an inactive contribution without a payload | [Fixed](bugs/partitioned-rollback-of-moved-push-keeps-no-payload.md) once any release has finalized the fleet: `some_side_of_a_partition_holds_the_payload_of_each_live_or_inactive_contribution`. Open before that: `a_rollback_before_any_finalization_requires_no_payload_that_the_other_side_has_replaced` |
| unleased_removal_expires_payload | A contribution that is removed and concurrently replaced expires | [No fix](unleased-removals.md#the-rule): the other side may have evicted it before the heal. It is listed as `replaced` |
| unpin_removes_concurrent_pin | An unpin removes its team's pin on the other side of a partition | [Fixed](bugs/unpin-removes-concurrent-repin.md) for a repeated pin: `an_unpin_after_repetitions_removes_them_and_spares_the_concurrent_pins_of_their_team`. [Fixed](bugs/unpin-removes-concurrent-first-pin.md) for a first one with a `request_id`: `unpin_removes_concurrent_first_pin` |
| open_eviction_seeds | Seeds 52009077 and 53008734 deleted files early after a restart | Open, without a test. [They](fault-testing.md) were never diagnosed, and replay only at their commit |
| backup_restore_loses_later_writes | A restore lacks later pushes and retractions | No fix: after the loss of every disk, nothing has them. The missing history is [design](../docs/reference/backups.md#content) |
| concurrent_backups_not_excluded | Two runs of `backup create` delete each other's objects | [Fixed](bugs/overlapping-backups-delete-objects.md): `crates/cli/tests/system/backup/overlap.rs`. One generation for each location is [design](../docs/reference/backups.md#backup-create) |
| single_region_acknowledgement | A write is acknowledged in one region | [Design](../docs/internals/distribution.md#the-second-region): a cut-off region accepts writes, and cannot tell a slow link from a partition. The response names the regions |
| single_region_metric_under_reports | The count omits payloads during an upgrade, and ignores a region's loss | Fixed for upgrades, since [wire 5 is deleted](formats-of-wire-7.md). Fixed once a lost region is replaced. Open while it is down: `single_region_metric_ignores_lost_region` |
| handover_gives_up_after_26_s | A stopping node exits with the only copy | [Design](../docs/internals/distribution.md#handover): a supervisor kills it soon afterwards. The copy stays on its disk, and [the procedure](../docs/operations/replace-nodes.md#replace-a-node) checks the log |
| refused_upload_evicts | A push that is refused evicts retained payloads | [Fixed](bugs/refused-upload-evicts.md): `refused_upload_evicts`. Open, without a test, for [a merge during such an upload](eviction-and-holds.md#limits) |
| version_manifest_lost | An unpinned version's manifest expires, or is lost with its node | [Design](../docs/reference/versions.md#pulling-by-digest): a version is no acknowledged write, and a pin makes it durable |
| callback_skips_checkpoints | `PushCallback` logs a failed push, and skips the oldest of 5 waiting checkpoints | [Design](../docs/reference/python.md#pushing-from-a-trainer): the next checkpoint replaces them, and the last one raises its error |
| pull_replaces_unmarked_weights | `pull` replaces a file that it has not written | [Design](../docs/reference/cli.md) for a file that `--output` names. [No fix](bugs/pull-replaces-offline-merge.md) for an old `merge` output, which equals pulled weights; it is kept as a hidden link |
| **Wrong answers of the fleet** | | |
| stale_majority_serves_retracted | Cut-off nodes on old disks serve retracted contributions | [No fix](bugs/fleet-wait-misses-forced-restart.md#why-no-fix-is-possible) for a majority of what they remember, or a forced start: they have the inputs of a fleet's last survivors. [A minority no longer starts](bugs/early-empty-nodes-let-stale-minority-serve.md) |
| miscomputing_node_serves_wrong_bytes | Faulty hardware serves wrong bytes until peers contradict it | [Design](../docs/reference/guarantees.md#2-one-set-digest-means-one-model): a cut-off node must serve, so no version waits for a second merge. Pins and channels do |
| frame_checksum_of_32_bits | One in 2^32 damaged frames passes a merge | [Design](review-of-replaced-checks.md): 1,000 damaged frames a day give one case in 12,000 years, which peers then contradict |
| fold_retraction_not_reported | A retraction does not mark the fold of another pool | [Fixed](bugs/retraction-misses-fold-of-other-pool.md): `test_a_retraction_reaches_the_fold_of_a_recipe_fork` |
| base_pool_fork_adds_deltas_twice | A fork onto a pool that was created from its version repeats deltas | [Fixed](bugs/fork-onto-created-pool-repeats-deltas.md): `test_refuses_a_fork_onto_a_pool_that_was_created_from_its_version`. Open for a large fine-tune: `test_a_fork_refuses_a_fine_tune_with_a_hundred_times_its_deltas` |
| late_push_repeats_folded_training | A late delta, or a checkpoint without a slot, repeats folded training | [Fixed](bugs/late-push-repeats-folded-training.md) in a slot: `test_a_delta_needs_a_parent_in_a_folded_slot`. Without one it is [design](../docs/reference/forks.md#late-checkpoints): such pushes are independent runs |
| retraction_cannot_change_fold_or_fork | A fork or a folded base keeps a retracted contribution | [Design](../docs/reference/forks.md#retractions): a base is immutable. The result and an alert name those pools |
| pin_and_channel_serve_retracted | Pins and channels keep a retracted contribution | [Design](../docs/reference/versions.md#pins) |
| fleet_wait_misses_unknown_node | `--wait fleet` misses a cut-off node that no peer knows to run | [Open](bugs/unknown-node-escapes-wait.md): the `should_panic` tests of `testing/sim/src/membership_tests.rs` |
| fleet_wait_misses_forced_start | It misses a forced start behind a partition, and a removed node | [No fix](bugs/fleet-wait-misses-forced-restart.md#why-no-fix-is-possible). A removal is the admin's statement that the node does not run |
| wait_after_retried_union | A wait after a repeated union omits the other fleet | [Fixed](bugs/wait-after-retried-union.md): `a_united_fleet_is_awaited_until_it_has_linked` |
| partition_side_omits_acknowledged_push | Nodes without any copy of a payload publish without it | [Design](../docs/reference/fleet.md#unavailable-payloads): they cannot tell a cut-off payload from a lost one, which would block the pool for good. The digest is that of the served set |
| full_disk_serves_partial_set | A full node omits payloads, or serves a channel's previous version | [Design](../docs/reference/fleet.md#full-disks): it serves a complete version under that version's digest |
| cut_off_node_serves_retracted | A node without the retraction serves the contribution, and accepts its push | [No fix](unavailable-payloads.md) while a cut-off side serves: it has the inputs of a fleet without that retraction |
| follower_stays_at_cut_off_node | A follower misses a retraction that its other URLs serve | [Fixed](bugs/follower-stays-at-cut-off-node.md): `leaves_a_node_that_lacks_a_removal` |
| follower_regains_deactivated | A retraction brings a deactivated predecessor back into a follower's output | [Design](../docs/reference/following.md#removals): the only other version at that node has the retracted contribution |
| hub_client_loads_retracted_cache | A Hub client without a connection loads its cache | [No fix](../docs/reference/hub-protocol.md#revisions) in a node, which gets no request. A load by commit avoids the name's cache; `interrupted_hub_snapshot_lacks_weights` shows what remains |
| hub_load_mixes_modules_without_cookies | Behind a proxy that drops cookies, sentence-transformers 3.3 mixes versions | [No fix](running-downloads.md): at a second node, that request equals the first one of a new load |
| hub_cache_has_wrong_label | Hub clients check no hash, and may cache a version as the previous one | [No fix](../docs/reference/hub-protocol.md#limits-of-hub-clients) in a node: the client resolves the name twice, and its second request equals a new download |
| digest_omits_config | Two sides of a partition set different config files under one digest | [Design](../docs/reference/checkpoints.md#config-and-tokenizer-files): a digest must keep its meaning. A lockfile has the files' hashes |
| partition_winner_overrides_rollback | At a heal, an acknowledged write loses its slot or channel | [No fix](../docs/reference/slots.md#partitions) while both sides accept writes, since a slot has one value. The loser is kept and listed |
| rollback_misses_old_write | A lagging node publishes a rollback without an old write to another slot | [Open](../docs/internals/publishing.md#writes-that-rely-on-others): `a_rollback_awaits_an_old_write_that_a_concurrent_one_outnumbers`. It needs over 1,024 other slots and concurrent writes |
| first_version_splits_rollback | A starting node with a full disk publishes a part of a rollback | [Open](bugs/first-version-splits-rollback.md): `a_first_version_on_a_full_disk_has_all_or_none_of_a_rollback` |
| write_published_in_parts | After 20 s, a node publishes a write without the records that it relies on | [Design](../docs/internals/publishing.md#writes-that-rely-on-others): no reachable peer has them, and lost ones would block the pool for good |
| unguarded_http_retry_undoes_write | A delayed HTTP request without a head undoes a later write | [No fix](../docs/reference/http-api.md#delayed-attempts): it equals a new request. Both clients send the head |
| proxy_retry_reports_refused | A load balancer's retry gets `refused` for a saved write | [No fix](../docs/operations/deploy.md): a cut-off node cannot tell it from a first attempt, and the client sees one response |
| guard_skips_retractions_in_large_sets | With over 50,000 contributions, a write checks only some retractions at its replicas. A repeated team retraction confirms 20,000 | Open, in `write/plan/tests/size_limits.rs`: [the guard](write-guards.md) and [the repetition](bugs/repeated-team-retraction-is-not-durable.md) must fit one message |
| resubmission_forgets_early_revisions | A node without the records of a revision that is over 64 resubmissions old shows its slot's predecessor | [Open](bugs/seed-52009110.md): `a_winner_is_retracted_after_any_number_of_resubmissions` |
| outdated_node_ready_after_finalize | A node of the previous release stays ready after a finalization | [No fix](../docs/reference/fleet.md#finalization): it runs the released code, which only a record can stop |
| upgrade_cancels_admin_write | A deactivation cancels an admin's concurrent write at a node of d9e2014f | [No fix](../docs/reference/slots.md#partitions): that record names no role. This release does not link with such a node |
| digest_rollback_takes_stale_slots | After a restart, a rollback by digest restores earlier slots, so a run's next checkpoint counts beside its predecessor | [Fixed](bugs/restart-forgets-slots-of-digest.md): `restart_forgets_slots_of_digest` |
| replaces_takes_all_inactive_slots | `--replaces` takes every slot of a target that is inactive in all | [Design](../docs/reference/slots.md): only clocks order the writes of different slots. `--slot` names one |
| channel_resolves_to_nothing | In seed 945509372, a served channel resolves to no version | [Fixed](bugs/failing-seeds-of-740d9087.md) in the oracle, which required a move that the channel had left: `a_restored_channel_must_serve_its_held_version_unless_it_had_moved_on` |
| entry_node_lacks_own_write | A node denies a write that it has acknowledged | [Fixed](bugs/entry-node-lacks-own-write.md): `entry_node_lacks_own_write` |
| lockfile_differs_from_output | A kill leaves the old lockfile beside the new model | [Fixed](bugs/lockfile-differs-from-output.md): `a_killed_pull_leaves_no_lockfile_that_silently_names_another_version` |
| log_lists_unserved_version | After a kill, `log` lists one version that was not served | [No fix](durable-history.md): an fsync and a publication are not atomic, and the other order loses a served version. Its manifest and hash are right |
| kept_in_omits_channel | A retraction's result omits a channel | [Fixed](bugs/kept-in-omits-channel.md): `kept_in_omits_channel` |
| **Inputs that give a wrong model** | | |
| unmarked_continuation_survives_retraction | An unmarked continuation of a merge passes without `--parent` | [Fixed](bugs/unmarked-continuation-survives-retraction.md): `test_refuses_a_long_continuation_of_a_download_from_any_node`. Open for an unsampled version: `test_refuses_a_continuation_of_a_small_part_of_the_served_sum` |
| previous_base_checkpoint_cancels_round | A checkpoint of the previous base reverts the earlier round | [Fixed](base-contents.md) for a base that equals a version: `test_a_pool_that_is_created_from_a_version_has_its_contributions`. Open for a base that was trained further: the input tests |
| callback_trusts_base_under_fresh_mark, found later | `PushCallback(parent="base")` accepts an earlier round's weights under a fresh mark | [Fixed](bugs/callback-trusts-base-under-fresh-mark.md) as far as a sample shows that round: `test_the_callback_refuses_an_earlier_round_under_the_mark_of_the_next` |
| half_written_checkpoint_accepted | A copy with shards of two saves is merged | [No fix](bugs/copy-of-half-written-checkpoint-is-accepted.md): it has the bytes of a valid save |
| adapter_of_other_base_accepted | An adapter of other weights passes | Fixed for a fine-tuned version of the pool: `test_refuses_an_adapter_of_a_fine_tuned_version`. [No fix](bugs/adapter-of-other-base-is-accepted.md) without the named model, of which an adapter has nothing. [Fixed](bugs/adapter-of-model-with-other-rows-is-accepted.md) for a few changed rows. Open for [a related pool's version](bugs/adapter-of-other-pools-base-is-accepted.md) (no test) |
| wrong_parent_digest_trusted | A wrong digest as the parent gives a wrong delta | [No fix](run-starts.md#missing-evidence): any checkpoint is a valid training of any parent, so a digest is the last override. The callback [restores a stale mark](../docs/reference/python.md#resumed-runs), and refuses weights that equal another version |
| sharded_training_silently_dropped | A change of frozen tensors that rank 0 cannot compare is omitted | [Fixed](bugs/sharded-callback-omits-frozen-training.md) for fused tensors and for embeddings on any rank. Open for other ranks' experts: the input tests |
| constant_tied_tensors_diverge | Under DARE, the copies of a constant tied tensor differ | [Open](bugs/constant-tied-tensor-diverges.md) for other names than a head's bias: the input tests. Existing pools are as in the next row |
| spec_1_pools_keep_wrong_arithmetic | Pools of merge spec 1 keep its errors | [No fix](merge-spec-2.md): a digest keeps its bytes. A new pool has the current spec |
| wrong_inputs_of_earlier_releases_stay | Wrong deltas of earlier releases stay merged, and an old pool with FP8 codes accepts plain deltas | No fix for the first: a node has the delta and not its source. [The changelog](../CHANGELOG.md#wrong-results-of-earlier-releases) names them. [Open](bugs/adapter-ignores-fp8-scales.md) for the second, without a test |
| config_change_accepted | An architectural key with an unknown default is only listed | [No fix](bugs/unknown-config-key-is-accepted.md) without the class's code: the input tests. Nor for an input without a config |
| barely_trained_save_gets_second_id | A barely trained BF16 save gets another id where its first is unknown | [No fix](bugs/barely-trained-bf16-save-changes-id.md): a training from the rounded base gives the same bytes. The deltas differ by the base's rounding error |
| running_statistics_survive_retraction | A short training keeps a part of its parent's running statistics | [No fix](bugs/parent-makes-running-variance-negative.md): that part depends on the momentum and the batches, which a checkpoint lacks |
| **Security** | | |
| node_key_creates_admin_tokens | The cluster key signs admin tokens, and admits nodes | [Design](../docs/reference/keys.md#token-signing-keys), with separate signing keys as an option |
| directory_copy_changes_production | A copy of a data directory joins its fleet | [Fixed](bugs/directory-copy-changes-production.md) for a file copy: `a_copied_directory_joins_its_fleet_only_with_a_seed_of_it_or_the_flag`. [Open](fleet-identity.md#open) for a snapshot: `a_block_level_snapshot_at_a_new_address_is_a_copy`. A plain restore joins by [design](../docs/reference/backups.md#backup-restore) |
| fleets_with_one_key_still_mix | Fleets with one key share tokens, and a fleet without a write joins another | [Design](../docs/reference/keys.md#the-cluster-key) for tokens. [No fix](fleet-identity.md#limits) for the join: it equals a wiped region. Peers without an identity [no longer link](formats-of-wire-7.md) |
| stale_nodes_accept_revoked_token | Stale, cut-off nodes accept a revoked token | No fix, as for stale_majority_serves_retracted. An expiry is a time, and so needs a clock |
| policy_bypass_by_concurrency | Concurrent pushes exceed `--max-live`, and a policy does not cross a partition | [Fixed](bugs/simultaneous-pushes-exceed-max-live.md) on a connected fleet: `simultaneous_pushes_of_a_team_do_not_exceed_max_live`. [No fix](../docs/reference/governance.md#policies) across a partition while both sides accept writes |
| writer_scores_own_promotion | A team meets a requirement with its own score | [Fixed](bugs/team-locks-evaluator-out-of-score.md) once another author has scored the version: `a_requirement_needs_the_score_of_each_team_or_that_of_an_admin`. That a team's own score counts until then is [design](../docs/reference/audit.md#requirements) |
| co_owner_defeats_team_removal | The removal of both owners leaves a contribution live | [Fixed](bugs/co-owner-defeats-team-removal.md): `the_removal_of_each_owner_deactivates_a_shared_contribution`. That one owner keeps it is [design](../docs/reference/governance.md#removing-a-team) |
| retracted_bytes_stay_readable | A running download continues for 60 s | [Design](../docs/reference/versions.md#downloads-during-a-retraction): frequent retractions would otherwise end every long download |
| retracted_bytes_stay_on_disk | A retracted link stays until a rebase, and in a backup until the next one | [Design](../docs/reference/retention.md#chains), with an alarm: deleting it would lose a live payload |
| backup_is_not_encrypted | A backup is in the clear, and keeps purged pools | [Design](../docs/reference/backups.md#content) |
| messages_are_permanent_and_public | Messages and subjects stay for good | [Design](../docs/reference/audit.md#the-audit) |
| audit_and_logs_have_gaps | Refusals and duplicates have no entry, and unwritable log lines are dropped | [Design](../docs/reference/audit.md#the-audit): a refusal stores nothing, and [a blocked log stalled writes](bugs/blocked-log-stalls-writes.md) |
| **Crashes, hangs and refusals** | | |
| slow_fsync_withdraws_pool | Slow fsyncs give 503 during a retraction | [Fixed](bugs/slow-fsync-withdraws-pool.md): `a_slow_disk_publishes_received_retractions_and_keeps_their_payloads`. Open for a team's retraction: `a_late_retraction_with_a_late_batch_withdraws_no_pool` |
| retraction_stream_stops_pool | A stream of retractions stops a pool | [Fixed](bugs/retraction-stream-stops-pool.md): `a_stream_of_retractions_pauses_until_the_slowest_node_has_published` |
| lost_payload_withdraws_latest | A retraction beside a missing payload withdraws `latest` | [Design](../docs/reference/slots.md#what-a-node-publishes): any version would have the retracted contribution, or lack another |
| undelivering_holder_pauses_pool | A node waits without a bound for a holder that does not deliver | [Design](../docs/reference/fleet.md#unavailable-payloads): that holder publishes the payload, so omitting it would split the fleet. The pool is reported as stopped |
| node_exits_on_old_record_loss | A node exits if its disk loses an old record | [Fixed](bugs/read-error-during-audit-exits-node.md) for a request's read: `an_interruptible_read_needs_a_load_whose_failure_is_returned`. The exit for a lasting loss is [design](../docs/internals/disk-format.md#old-records) |
| slow_second_region_stalls | A slow second region stops advancing | [Fixed](bugs/slow-second-region-stalls.md): `a_slow_region_of_two_advances_under_replacements` |
| new_fleet_splits_in_two | A partition before the first write gives two fleets | [Fixed](bugs/new-fleet-splits-in-two.md): `fleets_link_if_they_share_one_founding_member` |
| wiped_side_founds_second_fleet | A wiped, cut-off side that takes a write is a second fleet | [No fix](fleet-identity.md): it equals a new fleet with the same key, whose purges must not cross over. Nothing is lost, and `fleet unite` joins them |
| small_unfinalized_fleet_cannot_unite | An unfinalized side of under 3 nodes cannot unite | [Design](../docs/reference/fleet.md#foreign-fleets): a finalization is a write. The page has the procedure |
| clone_in_upgrade_keeps_node_unready | A clone at a member's address keeps a peer unready | [Fixed](bugs/member-at-reused-address-is-marked-down-late.md): `a_dial_that_reaches_another_node_marks_the_dialed_member_down` |
| waiting_rollback_blocks_pool | A rollback that waits for a record blocks the pool | Open. `a_waiting_rollback_drops_no_plain_push_whose_move_has_not_arrived` asserts the wait |
| half_lost_fleet_does_not_start | Half of a stopped fleet does not start | [No fix](cold-start-majority.md): it equals a stale, cut-off half. `--whole-fleet-start` decides |
| dead_member_fails_every_wait | A crashed member fails each `--wait fleet` | [No fix](../docs/reference/versions.md#waiting-for-a-write): it is as silent as a cut-off one that still serves |
| full_fleet_has_no_ready_node | A full region has no ready node | [Fixed](bugs/full-region-has-no-ready-node.md): `a_full_disk_fails_the_routing_check_only_while_a_peer_in_the_region_is_ready`. A start without room for a model is [design](../docs/reference/fleet.md#full-disks) |
| full_copy_on_write_disk_blocks_retraction | A full copy-on-write disk has no room for a retraction's model | [Open](bugs/pin-blocks-retraction-on-full-xfs.md), without a test |
| lost_manifest_stops_eviction | A pin's lost manifest stops the expiry of its pool's payloads | [Design](../docs/internals/disk-space.md#a-missing-manifest): any of them may be the pin's |
| memory_limit_is_not_enforced | Memory outside the budgets exceeds `--memory-limit` | [Fixed](bugs/requests-at-limits-exhaust-memory.md) for each kind of request: `requests_at_limits_exhaust_memory`. [Open](bugs/simultaneous-limits-exhaust-memory.md) for their sum: `simultaneous_limits_exhaust_memory`. That records grow, also in the memory of `backup`, is [design](../docs/reference/fleet.md#long-histories) |
| cpu_starvation_refuses_late | A starved node refuses late | [Open](bugs/cpu-starvation-gives-late-refusals.md): `cpu_starvation_gives_late_refusals` |
| disk_stall_refuses_late | A stalled machine refuses late | [No fix](../docs/reference/guarantees.md#1-an-acknowledged-write-is-never-lost): a process that does not run cannot answer. [One cause is fixed](bugs/blocked-log-stalls-writes.md): `blocked_log_stalls_writes` |
| healthy_write_refused | A write is refused if its replicas are silent for seconds | [No fix](write-timeouts.md) beside a refusal within 5 s: slow replicas are as silent as cut-off ones. A retry is safe |
| quorum_search_is_slow | A node that reaches 2 of 1,000 members refuses writes for about 30 s | [Design](bugs/quorum-search-is-slow.md): a faster search costs more dials in every outage |
| mass_join_exceeds_link_limit | In a join of 1,000 nodes, one has 280 links | [Design](bugs/mass-join-exceeds-simulated-link-limit.md) while its region is small: `the_first_member_of_a_region_has_many_links_only_until_the_others_have_joined` |
| writes_after_large_rollbacks_impossible | Large rollbacks and forks, and some writes after two large rollbacks, give `too_large` | Design for [rollbacks](../docs/reference/slots.md#rollback) and [forks](../docs/reference/forks.md#forks). [Open](bugs/write-after-two-large-rollbacks-fails.md) for the later writes; `write_after_two_large_rollbacks_fails` accepts the refusal |
| team_deactivation_blocked | `deactivate --team` waits or gives `disk_full` | [Design](../docs/reference/slots.md#states): it stores its payloads on 3 nodes. A retraction needs no space |
| short_listings_overloaded | A burst of listings gets `overloaded` | [Fixed](bugs/short-listings-are-refused-in-burst.md): `short_listings_are_refused_in_burst` |
| hub_lora_false_conflict | A Hub-loaded run's saved adapter gets `conflict` | [Open](lineage.md#open-a-saved-lora-adapter-of-a-hub-loaded-run): `hub_lora_cannot_replace_own_checkpoint` |
| independent_checkpoint_refused | A checkpoint from the base is refused as a continuation | [No fix](bugs/independent-checkpoint-is-refused.md) for a run that has learned the merge: a continuation can have its bytes. Open among many similar runs: the `should_panic` test of `crates/checkpoint/src/lineage/regression.rs` |
| valid_models_refused | Five architectures and 37 of 5,104 resaved configs are refused | [Open](loaded-forms.md): `test_accepts_a_state_dict_whose_submodel_has_its_own_renaming_rules`. `scripts/sweep_architectures.py` finds them |
| old_hub_loads_refuse_each_other | Loads of older Hub clients refuse each other, and downloads by commit are not retried | [Design](../docs/reference/hub-protocol.md#limits-of-hub-clients) for the first, which would otherwise mix shards. Open for the second: `hub_download_by_commit_is_not_retried` |
| cache_deletes_parent | The cache evicts the parent of a run that pushes nothing for 7 days | [Fixed](bugs/cache-deletes-parent-in-use.md) for `PushCallback`: `test_a_run_keeps_a_gone_parent_that_the_cache_has_evicted`. Other jobs keep [a pulled copy](../docs/reference/parents.md#naming-the-parent) |
| full_disk_ends_download | A full disk ends a download for the next model | [No fix](full-disks.md): it has room for one model, and a retraction needs that |
| search_misses_only_holder | A search dials nobody while a neighbor has a part of the blob | Fixed by `88371cf8`: the search dials unless `are_missing_chunks_announced`. No test names that case |

## Attempts

These gaps were examined for a small fix, and none was kept.

| Gap | Why not |
|---|---|
| The count of one region | A destroyed region looks like a partition. Asking again whenever the remote members are marked down would fire the alert for all data in every partition |
| A base that was trained further | It has no ancestor, so only the sample applies, and a large update hides the reverted delta. Requiring `--parent` for every marked base would refuse ordinary state dicts |
| Constant tied tensors | [Grouping all equal constants](bugs/constant-tied-tensor-diverges.md) changes the digests of ordinary bases, so it needs a new merge spec |
