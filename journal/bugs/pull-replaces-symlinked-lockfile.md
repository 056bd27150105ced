# Pull replaces symlinked lockfile

- **Found by** an independent model-run test of the clients.
- **Symptom.** `pull --version latest` replaced the link with a file, so other readers of its target kept the old version.
- **Cause.** The new file was renamed to the link's path.
- **Fix.** It is renamed to the link's target.
- **Test.** `pull_writes_the_target_of_a_symlinked_lockfile`.
- **Cost.** The target's directory must be writable.
