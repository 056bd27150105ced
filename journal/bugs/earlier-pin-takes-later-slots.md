# An earlier release's pin took later slots

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A rollback to it silently used the slots of a later publication of its digest.
- **Cause:** `find_version_slots` fell back from a manifest without slots to the history.
- **Fix:** For such a name, only the records decide. See [the design](../version-slots.md).
- **Test:** `testing/cases/bugs/earlier_pin_takes_later_slots.py`, with a build of `1060378` as `MERGEMESH_PREVIOUS_BIN`.
- **Cost:** `conflict` where the records permit several slots.
