# Callback loses parent given by digest

- **Found by** an independent model-run test of the clients.
- **Symptom.** After a retraction before the first save, each push gave `version_gone`.
- **Cause.** A parent that was given as a whole digest was not cached at the start.
- **Fix.** It is downloaded when the training begins, like a name.
- **Test.** The script `callback_loses_parent_given_by_digest`.
- **Cost.** The training waits for that download.
