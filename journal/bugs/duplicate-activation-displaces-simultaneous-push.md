# A duplicate activation displaced a simultaneous push

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** In about 3% of trials, an acknowledged HTTP push ended `inactive` beside an activation that reported `duplicate`. Neither had `head` or `request_id`.
- **Cause:** e8ac82f4 let such an activation write, so that no delayed deactivation undoes it, and such a push takes no reservation.
- **Fix:** Such an activation writes [a repetition](duplicate-push-undoes-simultaneous-rollback.md), which loses to every concurrent push.
- **Cost:** It advances its slot's head, so a simultaneous push that names the earlier head can get `conflict`.
- **Test:** `repetitions_lose_to_a_concurrent_selection_or_bulk_change`, and the script of this name. `a_delayed_removal_undoes_no_unchanged_activation_without_a_guard` shows why it must write.
