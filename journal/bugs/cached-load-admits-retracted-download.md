# HEAD requests gave the right to download a retracted version

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A token that had only loaded from its cache downloaded the retracted weights.
- **Cause:** Any request started a download, which then never became complete.
- **Fix:** Only a download that has had a response with weights may continue. See [running downloads](../running-downloads.md).
- **Test:** `requests_without_weights_start_no_download` in the system tests.
- **Cost:** A load fails if the retraction comes between its config and its first weights.
