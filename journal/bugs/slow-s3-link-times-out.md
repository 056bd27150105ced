# Backups timed out on a slow link to S3

- **Found by:** an independent model-run review of the code.
- **Symptom:** By the code, the parts of a large payload failed below about 2.2 MB/s.
- **Cause:** The library allows 30 s for a whole request, and sends 8 parts of 8 MiB at once.
- **Fix:** `IdleTimeoutConnector` limits only the time without a byte of the response. During an upload the kernel's `TCP_USER_TIMEOUT` does so. `reqwest`'s read timeout would not do, since it also covers the whole upload.
- **Test:** `a_request_times_out_only_without_progress` in `crates/cli`.
- **Cost:** A server that takes a part and never answers, while it answers other requests, is noticed only after 1 s for each KiB.
