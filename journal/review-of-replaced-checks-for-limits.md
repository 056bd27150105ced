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
