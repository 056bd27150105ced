# A staged replacement could not be resubmitted

- **Found by:** An independent model-run test of recorded histories, as a lead.
- **Symptom:** `activate --resubmit` of a spared `push --stage --replaces ID` gave `conflict` if the slot of `ID` had no name.
- **Cause:** The resubmission replaces its previous revision, which was only staged and so had no slot's head.
- **Fix:** It replaces the target of that staging, as an activation would. It gives `conflict` if something else has replaced the target.
- **Test:** `the_resubmission_of_a_staged_replacement_replaces_its_target` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** None.
