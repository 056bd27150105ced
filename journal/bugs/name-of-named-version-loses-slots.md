# A pin or a promotion of a name lost its slots

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** `promote --version NAME` and `pin --version NAME` recorded the digest's last slots.
- **Cause:** The client sent only the digest.
- **Fix:** It also sends the name as `slots_from`, and omits that for a node of an earlier release. See [the design](../version-slots.md).
- **Test:** `testing/cases/bugs/name_of_named_version_loses_slots.py`.
- **Cost:** One more refresh of the records, and `conflict` if the name has lost the digest meanwhile.
