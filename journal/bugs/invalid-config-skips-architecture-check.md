# An invalid config skips the architecture check

- **Found by:** an independent model-run test.
- **Symptom:** A checkpoint with another `rope_theta` was accepted if its `config.json` had a trailing comma.
- **Cause:** Several readers took a file that did not parse for an absent one, also a router's config and the shard index of the model that an adapter names.
- **Fix:** They fail with the file and the position. Their two parsers became one: the first had refused Python's `NaN`, and the second had replaced it inside strings too.
- **Test:** `reads_a_config_as_python_does_or_refuses_it` in `crates/checkpoint/tests/conversion.rs`, and `test_an_invalid_file_of_an_adapted_model_skips_no_comparison`.
