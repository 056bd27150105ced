# Retractions 6 s apart withdrew `latest` during a burst

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** During the merge of 24 large adapters, one retraction waited for the whole burst, and the next made the node answer 503 until its end.
- **Cause:** Once retractions' jobs had [taken 2 s](retractions-defer-pushes-too-long.md), none ran until the burst was published. The waiting
  retraction then exceeded the timeout of an outpaced pool, so a single cancellation withdrew the version.
- **Fix:** After those 2 s, one more such job may run each time the burst has been merged for 2 s plus one merge. That ends if such a job is discarded,
  so a faster stream still leaves all merge time to the burst. A longer timeout was rejected, since it would serve the retracted contribution for longer.
- **Test:** `spaced_retractions_alternate_with_a_long_burst_and_withdraw_no_version`, and the script of this name.
- **Cost:** A steady stream of retractions slows a long burst by up to two of their merges for each 2 s of its own.

[One rule](../cuts.md#retractions) has since replaced the limits of this fix.
