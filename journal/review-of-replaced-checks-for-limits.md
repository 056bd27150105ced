# Review of replaced checks for limits

This is an independent model-run review of the checks that the fixes for lineage and clients have changed. It wrote none of them. It ran them at `fb96218a` (33 passed, and 1 failed as expected),
and with the binary and the package of `ea000191` (13 failed).

| Test | Verdict | Reason |
|---|---|---|
| `test_a_fork_refuses_a_base_that_is_a_recipe_variant` | As strict | Its six refusals, its seed and its workload are unchanged. The base that it had to accept was a variant plus noise, and so repeated the deltas: that assertion was wrong. It now requires the refusal, the override, and the acceptance of a base with half of the deltas. That bound is looser, with a slope of 0.45 instead of 0.9, which is the fix's recorded cost. It fails at `ea000191` in both dtypes |
| `test_refuses_weights_of_the_previous_base` | As strict | All assertions are unchanged. Only the unmarked case's set-up differs, and its version is still not the served one, so the client's search still runs. It passes at both commits. `test_an_unnamed_base_equals_a_version_that_is_no_longer_served` has the former order of steps |
| `ComputedName` in `test_derived_state.py` | Stricter | It is the same case without `xfail`, and fails at `ea000191` |
| `LazyAttribute` with `is_warm=True` | As strict against wrong outputs, with another assertion | It expected equality with a fresh load. `test_refuses_a_cache_from_before_the_first_follower` requires a refusal for 6 types, which the file's contract allows, and equality for a second follower. All 6 fail at `ea000191`. No case accepted a warm cache that `train()` clears, which [hid a regression](bugs/live-model-refuses-cache-that-train-clears.md) |

`UnflaggedBuffer` is a new expected failure for a known issue, and replaces no passing case.

## Slow disks, streams of retractions and back-pressure

Another independent model-run review read these checks at `8253c558`. It wrote none of them, and did not run them. Its verdicts describe that commit.

| Check | Verdict | Reason |
|---|---|---|
| `a_disk_that_hangs_…` | Not as strict | The bound of 2 s became 16.25 s, which follows a weaker promise. The new window is tight, and it adds the cause and the publication. No test restarted a node after a late publication, which [hid a regression](bugs/dropped-contribution-returns-after-kill.md) |
| `the_wait_of_a_shared_merge_…` | As strict | The boundary is the same: false at 3.6 s, true at 3.9 s. The added job hides a weaker rule, that a first discarded job never withdraws. The boundary of `PAUSE_ONSET_TIME` is not tested |
| `retraction-stream` | Stricter on reads | It also requires a new sequence. No scenario shows the withdrawal of an outpaced pool on real nodes any more, nor that a merge was discarded or a pause happened. It should poll `mergemesh_ready`, since `/readyz` is 200 if a whole region is outpaced. It retracts only published contributions, which [left a gap](bugs/retractions-of-unpublished-pushes-stop-publication.md) |
| `unstored-retraction` | As strict | A constant was inlined. As before, it has no bound of 2 s. The removal of `read_after_withdrawal` makes other scenarios stricter |
| `slow-fsyncs` | New, and easier than its first form | That form failed, and one stall then replaced 3 s for every fsync: a change of the workload after a failure, which the journal discloses. Serving the old version during the stall passes; only `retraction_waits_for_stalled_fsync` forbids it. It has no kill or power loss in the stall, no single slow node, and no stall above 16 s |
| `oracle/outpacing.rs` | Not as strict | The 16.75 s applies whenever any job runs, also one that still has the contribution, or for a retraction whose batch is unstored, where 2 s are promised. A withdrawal is required later than before, but still excused from the old time. Nothing requires a pause, or bounds its delay |
| The oracle's omissions for late retractions | Not as strict, as the design requires | They cover only queued retractions, after 1 s. `has_unstored_removal` still excuses every withdrawal after 1.75 s, so only the directed tests would notice a revert of the fix. `apply_late_retractions` accepts an omission without its batch, which the product rejects and one unit test covers |
| `lag_tests.rs`, two regions | Another claim | The limit of 20 counts only admitted pushes, of which there are about 14 at once, so it can hardly fail. It replaces an expected failure. It lacks a lag in seconds, the regions of the acknowledgements, a real push of another team, a small push after two large ones, and a stalled replica. `assert_nodes_advance` became stricter |
| `a_node_that_skips_links_…` | Accepted, though weaker on one point | At 3e43869e seed 0 had to pass step 200. Now one seed may end at 141 if the mean of three is over 200. Otherwise it is stricter: 3 seeds, and a mean and a maximum over all 300 pushes |

### Corrections

Each stricter rule has a test of both outcomes. None has exposed a bug of the product.

| Check | Corrected | Not corrected |
|---|---|---|
| `oracle/outpacing.rs` | The 16.75 s need the retraction's batches, and a job that lacks the contribution or is cancelled. A withdrawal is excused only for a job that is invalidated after both timeouts. Without faults, an outpaced node must have sent or received a pause, and a retraction is answered within 30 s | After a fault, nothing requires a pause or bounds its delay |
| The omissions for late retractions | A retraction that a merge can reflect excuses no withdrawal for 15 s plus two merges, also on a slow disk. An omission needs the retraction's batches | A slow disk still excuses a withdrawal while a stored retraction is unpublished |

The rows of `a_disk_that_hangs_…`, `the_wait_of_a_shared_merge_…`, the three fault scenarios and `lag_tests.rs` were not part of these corrections.

## Outpaced nodes in `testing/sim/tests/seeds.rs`

A model that had written neither change compared these tests with 3e43869e, and ran them.

| Test | Verdict | Reason |
|---|---|---|
| `a_node_that_retractions_outpace…` | As strict for an outpaced node, with a narrower workload | Its seeds and its assertion are unchanged. Pauses had removed every withdrawal, so the scenario had to change. But all retractions now enter through node 0, which also merges 100 times as fast, and no test ran the former scenario. `paused_retractions_through_every_node_keep_every_promise` runs it again, for 4 of its 12 seeds |
| `the_oracle_reports_missing_and_needless_withdrawals` | Weaker in one of five cases | Four cases differ only by that scenario. The case of a slow disk became one of a disk that refuses records, which reaches only the timeout of 2.5 s for refusals. So no test showed that the oracle reports a version that a late retraction has not withdrawn. `only_a_job_that_can_reflect_an_unstored_retraction_extends_its_timeout` now does |
