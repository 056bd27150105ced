# A Hub download by commit succeeds without that version after a lost connection

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** `snapshot_download` returns a snapshot that has only `config.json`. huggingface_hub 0.26 also returns a `local_dir` with an earlier version, despite `force_download=True`.
- **Cause.** The client falls back to its local files if no node answers.
- **Open.** No node receives the request, so none can prevent it. The manual had promised otherwise, and is corrected.
- **Test.** `interrupted_hub_snapshot_lacks_weights`, which is expected to fail.
