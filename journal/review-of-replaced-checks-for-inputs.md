# Review of replaced checks for inputs

This is an independent model-run review of the existing tests that `7059144e` changed or moved. `ba481969` and `46810d98` change no test.
At `40fac922`, `test_replaced_weights.py`, `test_sharded_models.py`, `test_undetected_inputs.py` and `test_derived_state.py` gave 103 passed and 5 expected failures.
With the client and the binary of `e8ef01d0`, 11 cases failed, including all four former `xfail` cases. The reviewer read `test_distributed_runs.py`, but did not run it.

| Test | Change | As strict as before? |
|---|---|---|
| `test_the_callback_refuses_an_earlier_base_under_the_mark_of_the_next_round` | Moved to `test_replaced_weights.py` as `..._an_earlier_round_under_the_mark_of_the_next`. `base` is no `xfail`, and the source `own` is new | Stricter. Same steps, learning rate and message. The added `manual_seed(0)` changes nothing, since `build_model` sets that seed |
| `test_refuses_a_frozen_shard_of_a_fused_tensor_that_was_trained` | Moved to `test_sharded_models.py` as `..._of_a_converted_tensor_that_was_trained`. `gate_up_proj` is no `xfail`, and two tensors are new | Stricter. Both earlier cases remain, with the same change and message |
| `test_refuses_a_frozen_shard_that_was_trained` | Replaces that test in `test_undetected_inputs.py`: one expert on rank 0, and a strict `xfail` for another rank | Stricter. It adds cases |
| `test_refuses_an_adapter_of_a_model_with_other_rows` | Moved to `test_replaced_weights.py` as `test_merge_refuses_...`. One row is no `xfail`. The model is loaded from `other` instead of an edit of the adapter's config | Stricter. Same rows, change, exit status and message |
| `test_accepts_unchanged_shards_that_the_loader_has_converted` | 3 models, 2 dtypes and 2 ranks. Unused fixtures removed | Stricter. The earlier case is `nomic_bert`, F32, rank 0 |
| `test_a_module_with_a_cache_equals_a_fresh_load` | The cold `UnflaggedBuffer` is no `xfail`. `UnflaggedAlias` and a strict `xfail` for the warm buffer are new | Stricter |
| The `runs` fixture, its accepted cases, and `rank_program.py` | The cases `sharded_lora` and `last_row`, and an option that is off by default | As strict. No earlier case or assertion has changed |

The rule behind the cases `UnflaggedBuffer` and `UnflaggedAlias` was [reverted later](bugs/live-update-restores-tensors-that-are-no-caches.md), and so were those cases.

## Later rounds, hedges and pauses

Another independent model-run review read these at `975803df`.

This is an independent model-run review of `b672cbb3`, `76cb1433`, `4c69bf68`, `975803df`, `2c6963b5` and `43134cd7` against `e8ef01d0`.
At `975803df`, `test_replaced_weights.py`, `test_derived_state.py` and the merged-adapter and classifier tests of `test_parents.py` gave 95 passed and 7 expected failures. The Rust tests were read, but not run.

| Test | Change | As strict as at `e8ef01d0`? |
|---|---|---|
| `serves_without_being_a_replica_and_leaves_at_sigterm` | `start_ephemeral_node` takes flags, which are empty here | Yes. The command and the assertions are the same |
| `test_a_module_with_a_cache_equals_a_fresh_load` | The cold `UnflaggedBuffer` is a strict `xfail` again. `UnflaggedAlias` and the warm `xfail` are removed | Yes. Its cases are those of `e8ef01d0`. It is weaker than at `7059144e`, whose fix was reverted, and the README lists that bug |
| `test_push_refuses_other_rows_unless_the_adapter_replaces_them` | The refusal is also required with a saved head and with another trainable token | Stricter. It is newer than `e8ef01d0`, and keeps all of its earlier cases |
| The other tests in `test_parents.py` and `test_replaced_weights.py` | Only imports and new tests. Five new cases are strict `xfail`s with `raises` | Yes |
| `publish/tests.rs` and `write/tests/regions.rs` | These commits only add tests | Yes |
