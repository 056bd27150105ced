# A truncated archive was stored

- **Found by:** an independent model-run test of write semantics.
- **Symptom:** The pool lacked the files after the cut for good.
- **Cause:** `parse_archive` needed no end marker.
- **Fix:** It needs one, and refuses data after it.
- **Test:** `refuses_an_archive_that_may_lack_an_entry` in the node's tests.
- **Cost:** Concatenated archives are refused.
