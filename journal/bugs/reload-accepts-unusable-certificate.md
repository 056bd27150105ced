# A reload installed a certificate that no client accepts

- **Found by:** an independent model-run test of the manual's tasks.
- **Symptom:** After SIGHUP with an expired intermediate, or a leaf that was not valid yet, the reload succeeded and every connection failed.
- **Cause:** Only the leaf's expiry was read.
- **Fix:** A reload checks both bounds of every certificate, and the metric has the earliest expiry.
- **Cost:** A reload cannot add an expired certificate that clients would ignore, such as an old cross-signature.
- **Test:** `a_reload_with_a_bad_file_changes_nothing`.
