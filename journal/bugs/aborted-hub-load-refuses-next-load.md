# Aborted hub load refuses next load

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A load of sentence-transformers 3.3 failed for 60 s after an unfinished one.
- **Cause.** Modules were matched to loads by token.
- **Fix.** A cookie carries the version. See [running downloads](../running-downloads.md).
- **Test.** `a_cookie_gives_modules_their_transformers_version_on_every_node`.
- **Cost.** One more read of `modules.json` for a load.
