# A rollback that lost to a team's write showed no conflict

- **Found by:** The limit that promise 51 admits: at a heal, a team's push beats an admin's rollback.
- **Symptom:** A rollback removed a contribution while its team changed its weight on the other side. After the heal it was live, and nothing had `conflict`.
- **Cause:** Only a losing selection was listed. A losing removal selects nothing.
- **Fix:** A live contribution has `conflict` while its slot has a removal of it that no write has observed.
- **Test:** `an_activation_that_beats_a_rollback_is_a_conflict_until_the_next_write` in `write/plan/slots/tests.rs`, and `testing/cases/bugs/lost_rollback_shows_no_conflict.py`.
- **Cost:** None.

**The push still wins**, as if it had followed the rollback, which no rule forbids. A higher order for rollbacks was rejected. Without a clock, a rollback that was
acknowledged in a partition has the same records as one whose node crashed days ago, before any replica had it. When that node returns, it would undo every team's
pushes since, against promise 52; see `a_rollback_whose_record_arrives_late_undoes_no_push`. An admin who must keep tensors out deactivates or retracts them.
