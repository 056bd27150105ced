# A repeated pin changes the listed team (open)

- **Found by:** an independent model-run test of the fixes for writes.
- **Symptom:** After repeated pins by two teams, `pins` names the second. It is a regression of d2848965.
- **Cause:** A repetition now stores a pin record of a later revision. The exact path was not traced.
- **Options:** No fix has been tried.
- **Test:** `repeated_pin_changes_listed_team`, an expected failure.
