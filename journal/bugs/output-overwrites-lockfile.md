# Output overwrites lockfile

- **Found by** an independent model-run test of the clients.
- **Symptom.** `merge --output` replaced its own `--lockfile`, as did `pull`.
- **Cause.** Only weights counted as inputs.
- **Fix.** Both commands refuse equal paths.
- **Test.** `the_output_cannot_be_the_lockfile`.
- **Cost.** None.
