# A promotion kept the slots of an earlier one

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** After a second promotion of one digest, a rollback to the channel restored the first promotion's slots.
- **Cause:** `prepare_version` preferred any manifest of the channel with that digest.
- **Fix:** The source decides: a name gives its manifest, a digest its last slots, and `previous` the channel's own manifest. See [the design](../version-slots.md).
- **Test:** `testing/cases/bugs/promotion_keeps_earlier_slots.py`.
- **Cost:** None.
