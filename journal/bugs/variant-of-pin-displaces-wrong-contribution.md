# A variant of an earlier version displaced the wrong contribution

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** With one checkpoint in two slots, `pull --version PIN --with ID` gave another set after a later push to one of them.
- **Cause:** The variant used each contribution's present slots, and not those that it had in the pin.
- **Fix:** If an addition takes a slot of a contribution that has had several, the variant uses the slots that a rollback to that version would assign.
- **Test:** `variants::displaces_the_contribution_that_the_origin_has_in_the_slot`, and the script of this name.
- **Cost:** Such a variant is refused where that rollback is, as for an ambiguous version of an earlier release.
