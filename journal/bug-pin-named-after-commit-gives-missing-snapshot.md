# Pin named after commit gives missing snapshot (open)

- **Found by** an independent model-run test of the clients.
- **Symptom.** For a pin whose name has 40 hexadecimal digits, `snapshot_download` of huggingface_hub 2.9 returns a directory that does not exist.
- **Cause.** The client takes the name for a commit. It stores each file under the commit of the response, and returns the directory of the name.
- **Rejected.** With the name as the response's commit, the client would use its cache without a request, and so load the old model after an admin
  has moved the pin. A refusal of the listing would break `snapshot_download` with `local_dir`, which sends the same requests. A refusal of such names
  would break programs that pin Git commits and use `pull`.
- **Test.** `pin_named_after_commit_gives_missing_snapshot.py`, which is expected to fail.
