# `force_download` loaded a retracted version

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After one lost request, the client took `main` from its cache, and the node served that commit.
- **Cause:** The node served a new download. huggingface_hub 0.26 does not even ask: `snapshot_download` returns its cached directory before it reads `force_download`.
- **Fix:** A complete download cannot start again, and the manual now recommends a load by commit. See [running downloads](../running-downloads.md).
- **Test:** `refuses_a_new_download_of_a_retracted_version`, and the script, which loads by commit with both clients.
- **Cost:** None.
