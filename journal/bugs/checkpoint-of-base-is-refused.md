# Checkpoint of base is refused

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** A fork refused a checkpoint that was trained from its source pool's empty version.
- **Cause.** Any version in the config that the pool did not know was taken to have contributions.
- **Fix.** The digest of the recipe's empty set is accepted. The empty version of another recipe, and a base that was created from only the weights of a pull, still need `--force`.
- **Test.** `test_a_checkpoint_of_the_empty_version_needs_no_parent` in `python/tests/test_parents.py`.
- **Cost.** One more request if the pool does not have the version.
