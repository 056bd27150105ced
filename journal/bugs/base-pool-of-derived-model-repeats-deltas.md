# A fork onto a fine-tune's pool repeats deltas

- **Found by** an independent model-run test of lineage.
- **Symptom.** `--base-pool` of a pool that was created from a marked fine-tune of the source's version added that version's deltas twice.
- **Cause.** Only `--base` read the mark.
- **Fix.** The client reads the config of a base pool without ancestors, and sends its mark as `base_version`.
- **Cost.** Up to three more requests.
- **Test.** `test_a_fork_refuses_a_base_pool_that_was_trained_from_its_version` in `python/tests/test_parents.py`.
- **Open.** A base from `pull --lambda` is in no history, so `base_pool_of_derived_model_repeats_deltas` still fails for it. A fork of the fine-tune's pool is missed too, since a fork may have the config of another base.
