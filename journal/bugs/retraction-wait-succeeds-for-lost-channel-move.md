# A retraction's wait succeeded although its channel's move had lost

- **Found by:** Independent model-run tests of recorded histories and of workflows.
- **Symptom:** `retract --update-channels --wait fleet` exited with 0, and `production` kept the delta on every node, since the other side of a partition had promoted twice.
- **Cause:** The wait only required each channel's current version, whichever that was.
- **Fix:** It gives `conflict` if a channel's current version has the retracted contribution, or for `--team` any retracted one of that team.
- **Test:** `a_retraction_that_updates_channels_is_lost_if_one_keeps_the_contribution` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** Each node must have read the manifests of the current versions. If the winning promotion lacks the contribution too, the wait succeeds, and `moved_channels` [names that version](moved-channels-names-losing-version.md).
