# Dropping a key ends its running downloads (open)

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Step 3 of a rotation closes a download that has a token of the old key, although the manual says that it completes.
- **Cause:** `authenticate_request` ends every response body without an exact size hint at `wait_for_key_removal`.
- **Possible fix:** Exempt downloads. But closing them is safer after a leak, so the manual may be what is wrong.
- **Test:** `dropped_key_ends_running_download`, an expected failure.
