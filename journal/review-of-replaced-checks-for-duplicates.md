# Review of replaced checks for duplicates

Two independent model-run reviews read these checks. Neither model had written them, and neither ran a mutant or a defect build.

## The checks of `e8ef01d0..40fac922`

| Check | Verdict | Reason |
|---|---|---|
| `oracle/slot_writes.rs` | **Weaker** | A repetition must leave its slots unchanged, but the weight of a slot without a head was not compared. So a first `activate --weight` of a plain push could be ordered as a repetition, and lose to a rollback |
| `check/guarded_writes.rs` | **Weaker** | Any push or activation of a delta that another request had named, even a refused one, excused a rollback's `conflict`, in any slot |
| `check/slots.rs` | **Slightly weaker** | A refused activation of a push's delta exempted the push from `push-beats-rollback` |
| `a_rollback_is_lost_after_a_concurrent_push_to_any_slot` | **Weaker** | At `40fac922` it had lost `should_panic`, and covered only a push whose timestamp is not later. The rest of its claim had no expected failure |
| `oracle/errors.rs` | As strict | Only the new error is permitted, and only if a repetition has followed one of the request's heads. It does not require that no change has followed that repetition |
| `oracle/guards.rs` | As strict | `has_conflict` covers the team's own value and that of the key's owner |
| `oracle/writes.rs`, `oracle/ledger/annotations.rs` | Stricter | Only the writer's own suffix is stripped, and a requirement must hold for each team's value |
| `workload/admin.rs` | As strict | It draws no request id, so no simulation covers the first pin of the command line and Python |
| `no_repetition_displaces_…`, `a_delayed_removal_undoes_…`, `a_resubmission_shows_…`, `expected_failures.txt` | Stricter | Expected failures must now pass, and one test has a further revision |
| `convergence.rs`, the pins' unit tests, the Python tests of inputs | As strict | They have a new field, or have moved without `xfail` |

## The checks of `d0677291`, `6e6c4491`, `01d80dd6`, `fe7ef7fa` and `5c982fa0`, and the contacts after an adoption

The numbers are those of [the promises](../docs/internals/promises.md).

| Check | Verdict | Reason |
|---|---|---|
| `is_evicting_blob`, `only_damage_of_its_replacement…` | **Too wide** | 2 and 54 permit an eviction after a replica's answer. But it also released a replica that had confirmed a file which it had evicted before the write began, against 1 and 9. The test keeps its two former cases |
| `may_repair_other_form` | Looser, as 25 permits | Pushes wait until a lost payload is repaired. The excuse needs a damaged copy and no adopted file, and ends 5 s after the loss, which a test shows |
| Rebase outputs after an accepted deletion | Looser, accepted | It covers only a running rebase whose payload the node has deleted while no stored record needed it. A node that an acknowledgement names is still bound by `NoLostWrite` |
| Contacts after an adoption | Looser and stricter, as 28 permits | A link that stays open counts as one that opens during the catch-up. A stale peer may then excuse a missed write, and an informed one forbids it |
| `only_an_unreachable_supplier…`, now `only_a_stripe_without_a_reachable_supplier…` | Stricter, except in time | All suppliers of one stripe must have been unreachable, and the discount is bounded. That may be at any time since the job's start, instead of the wait's, and not at once |
| `a_selection_may_end_the_conflicts…` | As strict as 31, 43 and 51 | It refuses a replaced and a retracted contribution, and a team's lifting of a cancellation |
| `the_oracle_reports_missing…` | Stricter | It has a sixth defect |
| The rules for withdrawals, late retractions and link counts | Stricter | Each excuse has a further condition |
| `testing/sim/tests/sharing.rs` | Stricter | Three of the four cases of one expected failure must now pass, with the same seeds and bound |
| `the_rebase_of_a_long_chain_pauses…` | Another setup | It has 4 seeds instead of 1 and the same assertions, but the disk is slow only once the node has the chain |
| `only_the_retry_of_a_cancelled…` | Stricter | It has further assertions, before and after the finalization |

## Corrections

Each stricter rule has a test of both outcomes.

| Check | Corrected | Not corrected |
|---|---|---|
| `oracle/slot_writes.rs` | In a slot without a head, a repetition needs the weight of a plain push of that slot | Only unit tests require that a duplicate is a repetition, and beats a deactivation |
| `check/guarded_writes.rs` | The earlier request may have taken effect, no push is known to have replaced its delta since, and the rollback changes that slot | An activation still counts as a possible repetition if only a deactivation, a rollback or another activation has changed the slot, since those may leave no record |
| `check/slots.rs` | The same rule, and another request must have uploaded the delta | Nothing in a history requires that a duplicate loses to the rollback |
| `is_evicting_blob` | The eviction follows the write's start | It may still precede the replica's answer |

The remarks on `a_rollback_is_lost_…`, `oracle/errors.rs` and `workload/admin.rs` were not part of these corrections.

The scenario `slots-across-partition` failed once under the heavy load: a duplicate of the load had followed the read of its rollback's heads, which gives
the documented `conflict`. The narrowed check accepted that history. A scenario now repeats such a rollback with new heads, at most 3 times, which no second reader has seen.

## The repeated rollback

Another model read the two checks that the review itself had changed.

| Check | Verdict |
|---|---|
| `save_guarded` (`c18de395`) | **A retry that was added after a failure.** The scenario no longer requires that a rollback succeeds at its first attempt, which held for 3e43869e. The refusal is the recorded cost of ordering duplicates, and the history checker still reports each `conflict` without such a duplicate |
| `only_an_eviction_or_damage_of_its_replacement…` | Stricter: it keeps its three cases, and adds an eviction before the write |
