# A running follower ignored the deletion of its log

- **Found by** an independent model-run test of the manual.
- **Symptom.** After a restore it kept a retracted contribution, and its warnings cited the deleted `.follow` file.
- **Cause.** A reload only raised the sequences in memory, and a late move of a channel caused no reload.
- **Fix.** The file replaces the entries in memory. A late event is checked against it again every 0.5 s.
- **Cost.** A follower reads that file twice a second while its node lags.
- **Test.** `goes_back_once_its_log_is_deleted` in the system tests.
- **Limits.** `watch` and `follow_model` have no file, and the manual says to restart them. By reading, a follower of a pool that was deleted and created again after the backup also needs a restart.
