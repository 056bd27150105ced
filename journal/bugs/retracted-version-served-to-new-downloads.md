# New downloads got a retracted version

- **Found by:** an independent model-run test of the limits that the documents admit.
- **Symptom:** For 60 s, any token got it by the Hub path or with any `If-Range`.
- **Cause:** Every such request counted as resumed.
- **Fix:** See [running downloads](../running-downloads.md).
- **Test:** `refuses_a_new_download_of_a_retracted_version` in the system tests, and the script `open_response_outlasts_grace_period`.
- **Cost:** A response that needs more than 60 s after the retraction is closed.
