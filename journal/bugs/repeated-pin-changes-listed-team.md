# A repeated pin changed the listed team

- **Found by:** an independent model-run test of the fixes for writes.
- **Symptom:** After repeated pins by two teams, `pins` named the second. It was a regression of d2848965.
- **Cause:** Each team has one record in a pin's state, and its repetition replaced that one.
- **Fix:** A repetition [has an entry of its own](unpin-removes-concurrent-repin.md).
- **Test:** `repetitions_keep_the_first_team_and_time_of_a_pin`.
