# Review of replaced checks for wire 7

This is an independent model-run review of the checks that changed from `3e43869e` to `eda4da59`, and of four changes that were then uncommitted ("Pending").
It wrote none of them, and ran no test. The slopes in the first row come from a separate calculation with that test's model of a run.
The verdicts describe the checks as reviewed, before any tightening. Changes of a signature or a name alone are omitted. The last three rows are by a second reader, who also made the tightenings.

| Commit | Test or check | Verdict | Reason; if too loose, what it misses and the smallest tightening | What was done |
|---|---|---|---|---|
| `fd1bd3fe`, `e79f0cad` | `tells_the_parent_however_similar_the_runs_are`, the accepted checkpoints, now `excludes_a_version_that_the_checkpoint_has_little_of` | **Too loose** | For 40 runs, `shared` fell from 1.0 and 2.0 to 0.1, and for 3 runs from 1.0 to 0.5. The rule permits refusing an ambiguous checkpoint, but no test records the removed cases. With 40 runs, a run's own next checkpoint has a slope of 0.25 at 0.1, 0.77 at 0.3 and 0.98 at 1.0, and 0.75 refuses it. So the brief's 40 teams may need `--parent` at each unmarked push. Keep the old cases as an expected failure, and list the refusal as a known issue | `excludes_a_version_however_similar_the_runs_are` has the cases with 40 runs, as an expected failure: first and next checkpoints are all ambiguous. The case with 3 runs passes, and is restored |
| `fd1bd3fe` | The harness's `run_write_command`, and so `the_push_command_gives_the_expected_ids_and_model_for_adapters_and_checkpoints` | **Too loose** | Every first checkpoint gets `--parent base`, also in a pool without a retraction, where the rule does not ask for it. Those pushes skip the parent search, so the harness misses its false refusals, and its time. Pass the flag only once a retraction has been requested | In part: a serial load without slots omits the flag until its first retraction. A timed load keeps it, since a retraction may start during a push. So does split mode, where another process may have sent one |
| `f1158e8f` | `test_a_running_job_pushes_nothing_to_a_pool_that_has_taken_the_name` | **Too loose** | The new base is perturbed, so the original input, a pool re-created from the job's start, is no longer tested. A comment says that the push is then accepted, and nothing here checks its delta. Add that input as a parameter, and assert that the delta is only the job's own training, or that the push is refused | `test_a_running_job_adds_no_other_training_to_a_pool_that_is_created_again` has that input. A full checkpoint adds only its training, and an adapter is refused |
| `1c73b85c` | Oracle, `RetractedLinkWithheld` | **Too loose** | The rule permits sending a link to a member that needs it for a live dependent. The oracle looks only at the sender, which normally has a dependent, since that is why it keeps the link. So sending it to any peer passes, as does a dependent that is purged. The new test has to delete the dependent by hand. Pass the receiver to `check_sent_chunk`, and require that it holds or fetches an unremoved dependent | Not tightened. That check failed 1 of 300 seeds: in 981300015, a node sends the link to a peer that lacks the retraction, and neither holds nor fetches a live dependent. The sender decides by its own records alone, so this needs [a change of the product](bugs/retracted-link-reaches-uninformed-peer.md) |
| `b962f8b9` | Oracle, `is_slot_error_true` | **Too loose** | The new `UnobservedRollback` reaches `_ => true`, so the simulation accepts it for any slot write, without a rollback. Add an arm that requires a stored write to the rollback slot which the request's heads lack | The arm compares the request's heads with the last write of the rollback slot. A test has a false error |
| `f1158e8f` | Oracle, `is_ancestor_error_true`; clients treat both ancestor errors as final | **Too loose** | It checks that an ancestor restricts the contribution in the error, but not that the request has that contribution. So the refusal of an unrelated write passes. No test shows that it can fail. Compare the id or payload with the request's, and add a test with a false error | The payload must be the request's, which has a unit test. The defect `ReturnFalseAncestorError` gives both false errors |
| `4d7f12e8` | Oracle, `has_unpurged_creation` | **Too loose** | It trusts the purge's own list. A purge that omits a creation which its node had stored keeps the base for good, and also exempts the pool from `has_purged_all_records`. Only directed tests would notice. Require that the list has each creation that the entry node had stored when the request began | `check_purged_creations` requires each such creation in the list or in a stored purge. A test has an empty list |
| `41206efe` | Oracle, `NoLeak`: `is_link_of_damaged_file` | **Too loose** | The exception is justified for a payload that cannot be rebased, but any damaged file gives it, even a removed one or one beside an intact copy. It has no test, and seed 971000285 was not replayed with it. Require an unremoved payload without an intact local copy, and test that a removed link without such a payload is still reported | As proposed, with that test. Seed 971000285 was not replayed, since its trace differs on today's code |
| `fd1bd3fe`, `e79f0cad` | `excludes_no_parent_however_similar_the_runs_and_long_the_training` | As strict | It has all five earlier cases, with up to 1,000 times the training | |
| `fd1bd3fe`, `e79f0cad` | `the_noise_of_a_merge_clears_a_longer_run_on_the_same_data`, deleted; `test_a_team_continues_from_a_merge_without_repeating_it` | Follows a new rule | Where the evidence cannot exclude a parent, the push is refused. The Python test asserts the refusal and its remedy | |
| `fd1bd3fe` | `test_a_stale_mark_does_not_skip_the_sample`, `test_accepts_the_next_checkpoint_after_a_retraction`: the error's text | As strict | The same refusal has new words | |
| `1c73b85c` | `test_accepts_the_next_checkpoint_after_a_retraction`: `HEAD` for `GET` | As strict | `GET` now gives 404 at the retraction, so only `HEAD` waits for the deletion | |
| `fb4afc7c`, `2ba018f2` | `test_start_weights.py` | As strict | The functions moved, and the assertions stay | |
| `f1158e8f` | `test_refuses_weights_of_the_previous_base` | As strict | The sample still refuses. `test_a_pool_that_is_created_from_a_version_has_its_contributions` has the earlier input | |
| `f1158e8f` | `test_after_the_pool_is_created_again` | As strict | Each case expects one refusal, where either of two passed | |
| `f1158e8f` | Oracle, `is_governance_origin` | Follows a new rule | A fork may record its source, and only that | |
| `f1158e8f` | Four `xfail` marks of `test_rounds.py`, removed | As strict | The tests must now pass | |
| `1c73b85c` | Oracle, `NoLeak`: copies of a lost blob | Follows a new rule | A file that was durable stays until another copy is verified. Copies of an intact blob, and copies that were never durable or damaged, are still reported | |
| `1c73b85c` | Oracle, `NoLeak`: transfers of removed links | As strict | An exception is gone | |
| `1c73b85c` | `a_failed_rebase_raises_the_alarm_and_a_wiped_node_gets_the_retracted_link_for_its_successor`, `a_purged_link_of_a_lost_payload_is_repaired` | Follows a new rule | The receiver needs the link for a live dependent. The cleanup is still checked | |
| `1c73b85c` | `repairs_a_damaged_encoding_from_another_one_and_a_damaged_base_alone`, `an_encoding_keeps_its_base_for_another_pool_after_a_purge_and_for_a_wiped_node` | As strict | No upload replaces an intact file, so the same state is set up in another way | |
| `1c73b85c` | `space_evicts_nothing_for_a_write_that_cannot_fit_and_no_payload_for_a_read_or_an_upload` | As strict | It expects exactly the new event, and still no eviction | |
| `1c73b85c` | `an_alternate_copy_makes_the_node_verify_the_held_form_and_is_then_deleted` | Follows a new rule | The scan must be later than the copy, hence 1 ms | |
| `1c73b85c` | Simulated `write_rebased_file` | As strict | The loan has the product's bound, and was unbounded | |
| `65b95efc` | The two exemption tests, now of an unpin | Follows a new rule | Every named replica holds what the write needs. `a_deactivation_exempts_no_replica_from_its_payload` asserts the refusal | |
| `544fb827` | Tests of `record_log` | As strict | They moved. Damage is now `None` and a read error `Err`, and they assert `None` | |
| `4d7f12e8` | `add_observations` in `convergence.rs` | As strict | It draws both kinds of purge record | |
| `4a2b961f` | `a_backup_deletes_retracted_payloads_detects_corruption_and_survives_a_failed_update` | Follows a new rule | A restore keeps the rest, names the loss and still fails | |
| `4a2b961f` | `a_node_refuses_the_directory_of_a_failed_restore_until_the_restore_is_repeated` | Follows a new rule | A read error aborts the restore. `a_backup_survives_damage_to_any_one_object` has the missing objects | |
| `4a2b961f` | `a_purged_pool_stays_in_the_backup_until_it_is_pruned_and_returns_to_its_fleet` | Follows a new rule | The purged fork had the payload live. A new test asserts its deletion after a prune | |
| `4a2b961f` | `selects_a_whole_chain_and_names_a_missing_reference`, the tests of `key_fingerprints`, the S3 test | As strict | The assertions stay, and there are more | |
| `7e74f171` | Oracle, `observe_founding` | As strict | Sides that knew a common node must heal without a union | |
| `7e74f171` | `declare_start_of_small_fleet`; `a_union_accepts_an_unfinalized_fleet_only_if_it_has_too_few_nodes_to_finalize` | Follows a new rule | A union repeats a start's steps. The operator acts only for under 3 node ids, and another test asserts `NoMajority` | |
| `d30d6cc3` | Oracle, `CatchUpBeforeServing`; `early_empty_nodes_skip_retained_files` | As strict | They also check an adoption, and the version history | |
| `1129a36e` | Simulated `try_finalization` | Follows a new rule | A silent copy now blocks, so the operator removes it once every existing disk has answered. A listed clone of the previous release must block | |
| `1129a36e` | `Fault::ClonedDirectory` | As strict | The test was wrong: a real directory has no node id before its first start | |
| `5a9f7daf` | `check_archived_directory` | Follows a new rule | An archive is a copy. Another test asserts the refusal without the setting | |
| `8c107272` | The history checker's `may_conflict` | Follows a new rule | A rollback advances a head that all rollbacks share. Only a possibly unobserved rollback excuses the conflict, and a test has both cases. Only the recorded history of `slots-random-mix` was checked again | |
| `b962f8b9` | `a_delayed_rollback_is_refused_or_gives_each_slot_the_result_of_a_serial_order`, three other rollback tests, the simulated team deactivation | Follows a new rule | The first asserts the new refusal, and then its earlier checks. The others supply the new head, or the earlier release's state | |
| `117a708a` | `condition_tests.rs`, `decodes_each_kind_of_id_once_its_batch_is_known` | As strict | They moved, and lost no assertion | |
| `a289422e` | `prepare_write` in `guards.rs` | As strict | The fixture answers for the arbiter. The first write's commit is now asserted too | |
| `d2848965` | `a_write_synchronizes_once_and_an_upload_does_not_wait_for_that` | Follows a new rule | A retraction's result includes what its replicas know. The count is still exact, and a push still has 1 | |
| `e57aa506` | Scenario `outdated-node`: 30 s to stop, instead of 15 | As strict as the promise | The test was wrong for the new previous release, which cannot be changed and documents 30 s. Every other stop in these scenarios keeps 15 s | |
| `ecca9ef2` | Tests and oracle exceptions of wire 5, deleted; the format numbers; `a_subscriber_gets_the_chunks_of_its_stripes_unasked`, `an_importer_requests_a_stripe_that_its_upstream_has_cancelled` | Follows a new rule | Wire 5 is refused, and a test asserts that. The transfer tests expect exact chunks on the remaining wires. Two exceptions of the oracle are gone | |
| `ecca9ef2` | Simulated `check_record_kinds`, `check_chained_upload` | As strict | Wire 7's records are checked in every upgrade, and wire 6's until the previous release's finalization is sent | |
| `30cdedcc` | `merge_support.py`, `second_pool_support.py`, the mock of `test_reload_hooks.py`, `expected_failures.txt`, `manual.txt` | As strict | The lists only gain new scripts, and no existing assertion changed | |
| Pending | `limits_weights_also_when_they_are_inherited_or_activated` | Follows a new rule | Another command is a new write, and passes the policy. A retry with the same request id still succeeds | |
| Pending | `keeps_the_removal_of_a_pull_whose_node_fails_after_the_download` | Follows a new rule | Only the case of a `d9e2014f` node is gone, with the client's code for it | |
| Pending | `describes_itself_in_metrics_and_openapi` | As strict | The exact list has one new parameter | |
| Pending | The simulation's founding upload is never slow | As strict | The test was wrong: an upload of up to 60 s used up the 60 s wait for it. This set-up precedes the workload, the random draws stay, and other uploads are still slow | |
| `d2848965` | `round_trips.rs`: a retraction has exactly 2 refreshes | Follows a new rule | `synchronize_with_replicas` starts the second one during the write, for the pins and channels in the result. A third fails the test, and a push still has exactly 1. The count does not show that the refresh overlaps the write | |
| `269f895f` | Simulated `needs_declared_start`: `has_only_adopted_disks` | Follows a new rule | After an unfinished adoption no disk remembers the members, so only the operator can start the fleet. The exception needs such a disk, and `NewInStoppedFleet` on every running node. The new test starts without the operator once the partition heals. The disk may be of any host, also of a separate fleet, which is wider than the rule | |
| `269f895f` | The founding upload in `upload.rs`, as committed | As strict | It is the pending change above: only that upload's duration is 0, after the same random draws | |
