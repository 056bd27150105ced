# Dropping a key ended its running downloads

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Step 3 of a rotation closed a download that had a token of the old key, although the manual says that it completes.
- **Cause:** `authenticate_request` ended every streamed response at `wait_for_key_removal`.
- **Fix:** That ends only uploads and event streams. A revocation or an expiry still ends a download.
- **Test:** The script of this name.
- **Cost:** After a leak of a key, a download that is already running gets its one file, unless its token is revoked.
