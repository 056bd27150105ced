# A follower exited in an outage during its first pull

- **Found by:** an independent model-run test of the clients.
- **Symptom:** It ended with `unreachable` after `--retry-timeout`.
- **Cause:** The first pull was not retried, so that an unknown channel would be an error.
- **Fix:** The first pull is retried for transient errors.
- **Test:** `retries_its_first_pull` in the system tests.
- **Cost:** None.
