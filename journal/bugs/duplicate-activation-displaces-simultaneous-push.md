# A duplicate activation displaced a simultaneous push

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** In about 3% of trials, an acknowledged HTTP push ended `inactive` beside an activation that reported `duplicate`. Neither had `head` or `request_id`.
- **Cause:** e8ac82f4 let such an activation write, so that no delayed deactivation undoes it, and such a push takes no reservation.
- **Fix:** That change is undone. This bug needs only a healthy fleet, and the old one a delayed request.
- **Cost:** The old bug is open again, as `a_delayed_removal_undoes_no_unchanged_activation_without_a_guard`. A reservation for every push would end both.
- **Test:** The script of this name.
