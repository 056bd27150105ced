# A variant of a pin kept the retracted contribution that it displaces

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** `pull --version PIN --with ID` gave `version_gone` for the retracted predecessor of `ID`, if that had had two slots.
- **Cause:** [An earlier fix](variant-of-pin-displaces-wrong-contribution.md) took the slots from a rollback's assignment, which omits retracted contributions. So the predecessor seemed to stay in its other slot.
- **Fix:** A retracted contribution has the slots that the version has recorded for it.
- **Test:** `variants::displaces_a_retracted_contribution_that_has_had_two_slots`, and the script of this name.
- **Cost:** None. A pin of an earlier release records no slots, so its variant needs `--without` for that contribution.
