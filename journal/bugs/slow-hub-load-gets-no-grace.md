# A slow load got no grace period

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After a download of 65 s, the next request got 410 one second after a retraction.
- **Cause:** The period began with the last request, and not with the retraction.
- **Fix:** See [running downloads](../running-downloads.md).
- **Test:** `the_grace_period_starts_at_the_retraction_and_no_request_extends_it` in the node's tests.
- **Cost:** None.
