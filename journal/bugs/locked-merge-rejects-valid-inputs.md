# Locked merge rejects valid inputs

- **Found by** an independent model-run test of the clients.
- **Symptom.** `merge --lockfile --checkpoint` took a delta of a norm for a checkpoint, and failed for an invalid input that the lockfile did not list.
- **Cause.** It guessed one form for each input, and any error of a conversion ended it.
- **Fix.** Each input is hashed as a delta and in each conversion, and the lockfile's hashes select. An error of a conversion is reported only if a contribution stays missing.
- **Test.** `test_a_lockfile_selects_among_deltas_checkpoints_and_invalid_inputs` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** Each input is read once more, and a listed conversion is computed twice. An unlisted one is no longer written.
