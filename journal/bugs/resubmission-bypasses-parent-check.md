# A resubmission bypassed the parent check

- **Found by:** An independent model-run test of other testers' leads.
- **Symptom:** The command failed with `invalid_payload`, and had replaced the slot.
- **Cause:** Only the hash's computation awaited the approval, and `--resubmit` had cached the hash.
- **Fix:** Each offer of a hash awaits the precondition.
- **Test:** `offers_no_hash_without_the_approval_of_the_upload`, and `testing/cases/bugs/resubmission_bypasses_parent_check.py`.
- **Cost:** None.
