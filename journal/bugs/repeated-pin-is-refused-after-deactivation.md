# A team could not repeat its pin after an admin's deactivation

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** The same `pin` command gave `forbidden` once an admin had deactivated a contribution of the version.
- **Cause:** A repetition has a new record, so it was checked like a new pin.
- **Fix:** A pin that exists with that digest adds no contribution to its name, like a promotion of a channel's current version.
- **Test:** `a_team_repeats_its_pin_after_an_admins_deactivation`.
