# An admin's resubmission went to the wrong team

- **Found by:** an independent model-run test of the fixes for writes and followers.
- **Symptom:** The spared push came back as the contribution of the team whose push had been retracted.
- **Cause:** An admin without a slot acted for the first pusher.
- **Fix:** For a contribution with a spared push, it acts for that push's team.
- **Test:** `an_admin_resubmits_a_spared_push_into_the_slot_of_its_team` in `crates/protocol`.
- **Cost:** None.
