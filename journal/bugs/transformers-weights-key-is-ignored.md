# `transformers_weights` is ignored

- **Found by** an independent model-run test of the clients.
- **Symptom.** A base whose config named its weights file gave a pool whose pulled versions did not load. If the named file was in a subdirectory, `push` read another.
- **Cause.** The config was stored as it was, and a name that was not in the directory fell back to any safetensors file.
- **Fix.** `pool create` and the node refuse such a base, and `push` such a name.
- **Test.** `test_creates_no_pool_whose_config_names_a_file_that_pull_does_not_write` and `test_takes_no_other_file_for_the_one_that_the_config_names` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** Such a base must be saved again.
