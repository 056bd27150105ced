# A second owner got a false weight conflict

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A contribution had `conflict` without concurrent writes, and no activation cleared it.
- **Cause:** A second team's add copies the live weight, and the listing compared the adds of all teams.
- **Fix:** Only one team's adds are compared. The live slots of different teams were compared already.
- **Test:** `a_second_owners_copy_of_the_live_weight_is_no_conflict` in the protocol's unit tests, and `testing/cases/bugs/second_owner_gets_false_weight_conflict.py`.
- **Cost:** None.
