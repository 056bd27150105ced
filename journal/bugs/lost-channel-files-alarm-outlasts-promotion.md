# The alarm for a channel's lost files outlasted the promotion that it advised

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After every node had lost a channel's model and manifest, a promotion ended neither the alarm nor the pending count, for which the replacement of a node waits.
- **Cause:** The version stays pinned as one of the two previous ones, and no command unpins those.
- **Fix:** The model and the manifest of a previous version raise no alert, and are not pending while they are unavailable. Nodes still fetch them, and the status
  has a notice that only a move back is affected. Dropping that notice too would hide a real loss, which seed 174000227 showed.
- **Test:** The script `lost_channel_files_alarm_outlasts_promotion`. The oracle's `PendingCount` accepts that notice in place of the count.
- **Cost:** If every node loses such a file, only the status shows it. A lost replaced payload of that version still raises the alarm, which a push or a retraction ends.
