# The history of replaced versions failed a pull on a nearly full disk

- **Found by:** the developers, by reading.
- **Symptom:** A pull failed although its model fitted, and so kept a retracted delta. Each failed update also added the same version to the history again.
- **Cause:** The history, of up to 4 MiB, is written before the output's rename, and its error ended the pull.
- **Fix:** An empty file then marks the history as incomplete. A last entry with the output's own digest is ignored.
- **Test:** `a_history_that_cannot_be_written_does_not_fail_a_pull` in the system tests.
- **Cost:** After such a pull, the push of a state dict needs the digest in `--parent`.
