# A retraction skipped its wait if a channel could not move

- **Found by:** An independent model-run test of the manual.
- **Symptom:** `retract --update-channels --wait fleet` failed for a channel without saying that it had not waited, and the next `pull` had the contribution.
- **Cause:** The command returned the error before the wait.
- **Fix:** It waits for the retraction, and reports that result with the channels' errors.
- **Test:** `a_retraction_that_cannot_move_a_channel_still_waits` in `crates/cli/tests/system/waits.rs`.
- **Cost:** That wait does not cover the channels that have moved.
