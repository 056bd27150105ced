# Review of replaced checks for reservations, seeds and memory

Two models that had written none of these changes read them, and ran no Rust test. [The last section](#corrections) says what has been corrected since.

## Reservations, read errors and the oracle

| Check | As strict? | What is missing |
|---|---|---|
| Model in `waits.rs` | Yes; stricter about descent | Nothing. It now identifies a write by its order, like the fix |
| `equal_concurrent_writes…` | Yes; it asserts exact outcomes | Only `far` goes on. Add the mirrored case, so that both tie orders of the equal writes are covered |
| `a_team_writes_no_key_of_an_admin`, with `a_requirement_needs…` | Yes, for the changed rule | Since added in `plan/tests/annotations.rs`: a concurrent write of two teams or of an admin, the key limit, an unfinalized fleet, `KeyChanged` on a qualified key, a team's write after an admin's while it has a qualified key |
| `only_the_retry_of_a_cancelled…` | Same assertions, but **weaker** | It calls `confirm_activation` directly, which a request now reaches only after a policy's refusal. Nothing here asserts what the wait of a real unchanged activation awaits. Add `node.activate(1, "a", None)` on a clone |
| `a_write_waits_for_no_record…` (878fbf16) | Yes | It only adds the grant. The grant has no records, so the arbiter's filter by topic is not tested here |
| `no_delayed_deletion…` | Yes; stricter (purge, two rounds, exact error) | It now uses a finalized node. The old unfinalized case still has the bug (`is_finalized(7)`), with no expected failure or README row. No duplicate fork, and no lagging entry node |
| Oracle, qualified keys | **No**; [since corrected](bugs/partition-drops-failing-score.md) | `is_origin` and the durability hash strip any suffix, so a value under the wrong team's suffix, or an overwrite of another team's key, passes. `meets_requirements` reads only the plain key: it misses a promotion past a failing `KEY!TEAM`, which the workload does produce (`draw_team`). `has_conflict` compares stored keys only, so a qualified write that ignores a concurrent change of the plain key passes |
| Oracle, `RepeatCreation` | **Slightly weaker** | `is_origin` accepts any pending creation or fork, of any name, and sets `has_record` on all of them; compare the pool id. It skips `check_guard` (a repetition beside a reported deletion) and the other checks also for `CreatePool`, though only a fork needs that. The sequence is unchecked, and `workload/pools.rs` sends only `head: None`, so no seed exercises the fix |
| 878fbf16, `chain_tests.rs` | Unchanged at fbdefba3 | 3b7f0e60 reverted it. The journal says that it passes for 1 of 12 seeds; the reverted version (4 seeds, same assertions) was the better test |
| `staleness_tests.rs`, two tests | Yes | The assertions stay, and `is_caught_up` is added. The first could now pass by the new `synced_nodes.is_empty()` branch of `check_readiness`, if no peer synchronized; its second half guards against that. The retention of files while *no* record is read is no longer covered |
| 5c8ef44a: `channels.rs`, `readiness.rs`, `foundings.rs`, `slot_versions.rs` | Narrow exemptions; each has a test of both outcomes | I did not verify the three `slot_versions.rs` rules beyond their tests. `has_joined_behind_partition` keeps `empty_nodes` from the partition's start, so it also excuses a node that had records then in memory only |
| 5c8ef44a: `BoundedLinks` | Looser, but by gossip.md's documented rule | The extra limit applies to all links, not only accepted remote ones, and it uses the node's own member list, so a node that wrongly marks its region down excuses itself |
| 5c8ef44a: `check_keep` | **Wider than its comment** | `is_winner` accepts any head that selects the id, also a retracted one, and for any requester. Require a cancellation by an admin, and a request that lifts it |
| 5c8ef44a: `observe_failed_repair` | **Wider than its test's name** | `any` supplier unreachable excuses the job, although another supplier of the same stripe is reachable: its test excuses suppliers [0, 1] with only 1 cut off. `is_reachable_since` is also false after any packet loss or partition in the 10 s before. Each received patch discounts its whole wait, without a bound. Use `all` for each stripe, or show why the node cannot ask the other supplier. This removed the `should_panic` of seed 942000613 without a change to the product |
| 6e221714: a late duplicate record | Narrow, with a test of both outcomes | `queue_times` keeps the first time of an id and ends at its first answer, so with two queued copies it errs on the strict side |
| `sharing.rs`, wrong reference model | Yes | Seeds 0..18 include the old ones, and the bound scales (over 30 for over 10). `invalid_patch_count > 0` is a coverage guard, and now needs 1 of 18 seeds instead of 1 of 6 |
| `sharing.rs`, four expected failures in one | **Weaker** | The other two assertions still fail the test, since their message differs. But it passes while any 1 of the 4 cases is delayed, so three fixes, or their later regression, go unnoticed, and no case has an upper bound on the others' delay (nor had it before). Add a looser bound that must hold, and record which case passes now |

## Memory and old records

| Test | Verdict |
|---|---|
| `mtu_black_hole_splits_regions` | **Stricter.** It needs convergence and a warning that names the MTU, instead of either. Same timeout, fault and workload. Ran it: passes; fails with ea000191 (no warning); fails with the old sysctl.conf (regions differ). But `--control` now sets what deploy/sysctl.conf already has, so it leaves no trigger out. No test requires the warning without MTU probing, though it was logged in my run |
| `a_body_with_another_hash_is_refused` | **As strict for the hash check, slightly narrower.** Same inputs and assertions, but through `stream_upload`, so it no longer covers that `read_body` passes the error on. On a real node, a JSON body with a wrong `X-Body-Hash` gets `refused`, and with the right one 200 |
| `every_promotion_is_pinned_or_was_observed` | **As strict.** Only the accessor changed, to the pool's promotions |
| `a_past_promotion_costs_little_memory`, `a_start_applies_few_promotions` | **Stricter.** `should_panic` is removed, and the bounds are the same |
| `run_catch_up` in crates/protocol/src/core/tests.rs | **As strict.** A helper gets a parameter, with default records |
| 9935fc67 | Its file list has no test file, and I saw no changed test in its diff |

## Corrections

Each stricter rule of the oracle has a test of both outcomes. None has exposed a bug of the product.

| Check | Corrected | Not corrected |
|---|---|---|
| `observe_failed_repair` | It needs one stripe whose suppliers were all unreachable, at some time since the job's start. One wait discounts at most a merge or 2 s, plus 2 s. Seed 942000613 still passes: 10 of its 15 failed jobs meet this rule, instead of 14, and the others waited under 0.6 s | Message loss since the job's start makes every supplier unreachable |
| `check_keep` | The contribution is not retracted. One that is not live is a cancelled winner, and the requester is an admin unless the restriction is lifted | |
| `RepeatCreation` | The request names the record's pool. The pool exists and the sequence is new, also by the records that the node or a replica has only received. A creation has all other checks | The workload's deletions still name no head, so only unit tests exercise that refusal |
| `BoundedLinks` | The extra limit applies only to accepted remote links. The region counts as at least the nodes that have been reachable for 20 s | |
| `sharing.rs` | Four tests, of which that of slow processors is an expected failure. Each must stay below a factor of 1.7 | A change of the random draws may move a case across the bound of 1.2 |
| `only_the_retry_of_a_cancelled…` | It also asserts what a real unchanged activation awaits, before and after the finalization | |
| `chain_tests.rs` | The version of 878fbf16, with 4 seeds, is restored | |
| `mtu_black_hole_splits_regions` | `--control` drops no packet, and forbids the warning. A second fleet without MTU probing must warn | |

The gaps of `equal_concurrent_writes…`, `a_write_waits_for_no_record…`, `no_delayed_deletion…`, `staleness_tests.rs`, `has_joined_behind_partition` and `a_body_with_another_hash_is_refused` were not part of these corrections.
