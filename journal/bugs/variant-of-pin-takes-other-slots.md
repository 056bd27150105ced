# A variant of a pin took other slots

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A rollback to the variant used the last slots of the pin's digest.
- **Cause:** `record_variant_slots` ignored the origin's name.
- **Fix:** It reads the manifest of that name. See [the design](../version-slots.md).
- **Test:** `testing/cases/bugs/variant_of_pin_takes_other_slots.py`.
- **Cost:** None.
