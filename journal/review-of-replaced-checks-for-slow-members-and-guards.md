# Review of replaced checks for slow members and guards

These are independent model-run reviews of the checks that changed, and the scripts that were deleted, up to `4be833dd`, and for cells up to `2901039b`. No reader wrote the change that it reviewed.
The verdicts describe the checks as reviewed, before any tightening. The readers also ran the deleted scripts, which passed.

## Storage and pins

| Check | Verdict | Reason |
|---|---|---|
| `check_delayed_requests` on a finalized node | As strict | The seeds and assertions stay. It no longer runs the unfinalized branch of `plan_pin`, but no node lists a head before the finalization |
| The bound of 128 revisions for a repeated pin, in the manual | **Weaker** | It also applied to a team's first pin of a pinned name (`unpin_after_repetitions_removes_pin_of_other_team`). No test had the boundary, or the loss beyond it |
| `damaged_base_of_node_blocks_backup`, deleted | As strict | The Rust test adds a missing base and a restore. Its node is stopped, which excludes a repair |
| `reweighted_round_cannot_be_repaired`, deleted | As strict | The Rust test has more weights, and compares the result with that before the loss of the history |
| `repeated_pin_changes_listed_team`, deleted | Nearly | The unit test calls `find_earliest_live_record`. No test read `pinned_at_ms` from a listing |
| `e2767db0`: a final `pool delete` became `--purge` | Follows a new rule | A new unit test has the expiry after a deletion, and the system test gains a restore |
| `9eeda709` | As strict | The base is still trained from the version, now by two updates, and the message is the same |
| `9bf63784` | As strict | Both assertions stay. It proves the refusal only after the reservation, but an earlier one would fail it |

## Followers and Hub clients

| Check | Verdict | Reason |
|---|---|---|
| `test_vllm_refuses_no_request_during_a_reload` | **Weaker** | It required no refusal at all. Its replacement is strict for the load, and accepts refusals during the drain, which so lost its expected failure. The mock follows a reading of vLLM that nobody has verified |
| `a_refused_download_by_commit_prevents_the_use_of_local_files` | Follows a new rule | It reverses the earlier test, and is stricter for the new rule. Keeping old files was worse, but [downloads by commit](bugs/hub-download-by-commit-is-not-retried.md) are again not retried. It hard-codes `redirected=true` |
| The promise for Hub loads by commit | **Weaker, and untrue** | huggingface_hub 0.26.5 ignores `force_download=True` after a lost connection (`forced_hub_download_keeps_retracted_directory`). No test covered that sentence |
| `follower_stays_at_cut_off_node`, deleted | As strict | The tests add `watch` and a deactivation. None covered the new promise for a single URL, which did not hold |
| `follower_regains_deactivated_delta_of_two_slots`, deleted | As strict | The test starts a new follower instead of a failover, and the same check decides |
| `running_follower_ignores_restore`, deleted | Nearly | The test has one URL, no real restore and no later retraction. The script's 3 URLs took the other branch of `read_stream` |
| `shared_output_changes_during_exec`, deleted | **Too loose** | No test had two followers with commands, or their state after a retraction. `waiting_pull_writes_retracted_version` is in that gap |
| `orphaned_hook_mislabels_server`, deleted | As strict for the cause | The tests add SIGKILL and `watch`. None checks that the restarted follower resumes the paused server with the right label |
| `lockfile_differs_from_output`, deleted | Different | The test accepts a refusal after any of 4 renames. It checks neither that `pending_versions` has the output's hash, nor that `merge` refuses |
| `reformatted_lockfile_is_refused`, deleted | As strict | The test adds a refusal, and omits `merge --lockfile` |
| `live_model_keeps_other_caches`, deleted | As strict | The test has the same four kinds, and a refusal no longer passes |
| `update_during_session_breaks_batching_manager`, deleted | As strict | The test compares exact log-probabilities in both sessions. It omits a later `generate_batch` with that manager |

## Guards and the audit

| Check | Verdict | Reason, and the proposed tightening |
|---|---|---|
| `406804d4`: `audit --version` | As strict | The list is still exact, and the added rollback is the fix |
| `12623fb6`: `live_count` of the removed team, 0 instead of 1 | As strict | It is exact, and the shared contribution must still be live |
| `12623fb6`: the oracle's `check_team_operation` | **Too loose** | `is_last_owner` copied the product's rule, so it accepted `team_retraction_deletes_suspended_teams_contribution`. Allow a retraction only if every other owner's retraction has covered the id, and inject defects for both arms |
| `d11f5cd7`: the history check `team-write-is-exact` | **Too loose** | Any removal of the other owner excused the loss, whatever its time or outcome, and the original bug still passed. Require absence once every owner has an acknowledged removal, and count only removals after the owner's push |
| `0df5b06f`: the oracle's `NoLeak` | Nearly | The manual also requires that the node's history lacks the version. Add that condition, and an injected defect |
| `audit_filters_omit_writes`, `audit_lists_duplicate_writes`, `co_owner_defeats_team_removal`, `reload_accepts_unusable_certificate`, deleted | As strict | The tests have all triggers |
| `long_requirements_give_unknown_outcome`, deleted | As strict | The test has longer keys. None had 414 or 431 |
| `writer_scores_own_promotion`, deleted | Nearly | The unit test checks neither the error code nor the promotion |
| `max_rate_ignores_frequent_pushes`, deleted | Nearly | The unit tests call `count_push`, and none sends over 256 pushes through a node |
| `unknown_log_level_disables_log`, deleted | Nearly | Only `parse_log_filter` was tested, and not a start or an empty variable |
| `audit_ignores_time_zone_offset`, deleted | Nearly | Only the command line's parser was tested |

## Cells and slow members

| Commit | Check | Verdict | Reason |
|---|---|---|---|
| `867135d6` | `an_owner_computes_the_set_of_its_cell_first_and_starves_no_other`, now the tests of `share/owner.rs` | Follows a new rule | That an overdue set passed all others was the bug. The turns and the share of an eighth now test starvation |
| `867135d6`, `12d69ce2` | `the_requests_of_peers_do_not_starve_the_fallback_of_an_owner` | As strict after the second commit | The bound of 4 merges and the 1,000 requests stay. `old_requests_for_other_sets_make_no_member_fall_back` has the earlier load |
| `7d8514ce` | `a_ready_write_of_a_cut_waits_for_no_other_payload`, and two tests of refusals | As strict as the promise | They ask after one pause of 1.5 s instead of at once, which promise 25 allows |
| `7d8514ce` | `a_member_that_lacks_a_payload_of_a_cut_merges_all_other_cuts_after_one_pause` | As strict | The incomplete cut is now the first, and a new test has the complete ones |
| `7d8514ce` | Two tests of deadlines, with 2 stalled members of 15 instead of 1 of 7 | As strict | The assertions stay |
| `7d8514ce`, `91516d97` | The new tests of abandonment and of a paused process | Incomplete | None abandoned a job with a retraction (`slow_member_abandons_retraction_jobs`), or had a second pause (`repeatedly_paused_member_never_publishes`) |
| `8f412cc9` | `slow_paused_or_lagging_members_delay_no_other_member`, split | **Too loose** | The bound of 1.2 was gone for slow processors and the slow link, and the seed changed from 0 to 1 after a failure. Restore both, as expected failures if they miss the bound |
| `8f412cc9` | `resumed_member_moves_sums_of_cell`, no longer an expected failure | Weak evidence | It passed one run, at 3.8 times the usual time. Its limit is 4 times plus 1.5 s |

## What was done

| Finding | Change |
|---|---|
| The bound of 128 revisions | `ef8e66bb` removes it from the product and the manual |
| vLLM's drain, and downloads by commit | `6f9276da` adds expected failures for both. The promise for a load by commit now holds only while a node answers, and `interrupted_hub_snapshot_lacks_weights` shows the rest |
| A single URL, and two followers with commands | `ddfbeab4` and `711ffce0` fix the bugs in those gaps, with tests |
| `check_team_operation` and `team-write-is-exact` | `3a9dce3c` undoes the rule for blocked owners, and tightens both. `8291ac53` lets only an earlier removal excuse an owner |
| `NoLeak` | `5b04ed8a` adds the injected defect. Simulated nodes read no history, so the exception has no condition on it |
| Abandonment and a paused process | `0ed5c844` fixes the bugs in both gaps, with tests |
| The bound of 1.2 | `1eb503df` restores it and seed 0. Each of the three faults misses it, so each is an expected failure |

The other remarks led to no change. The changed checks of this last table have had no second reader.

## The last changes

Another independent model-run review read these, and ran no Rust test.

| Change | As strict? |
|---|---|
| 3a9dce3c, 5b04ed8a, 44cc8d70 and 3524ef37 | Yes, or stricter |
| cabed3df | It excuses only the false report |
| 8291ac53 | No weaker, but it has no test. A later removal of the other owner still excuses the loss of a shared contribution, and so does one with an unknown outcome |
| 1eb503df | Stricter than 8f412cc9. Its bound of 1.2 is three expected failures |
| `a_node_that_skips_links_on_a_slow_link_keeps_advancing` (e1e2dfc9) | **No.** Seed 0 had to pass step 200, and now only the mean of three seeds must. It needs a minimum for each seed that does not depend on the chain's phase. Each seed now also needs a mean lag under 80 pushes and a maximum under 160; six seeds had 62 to 74 and 114 to 147 |
