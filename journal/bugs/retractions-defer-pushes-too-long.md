# Retractions deferred pushes for longer than `NoStarvation` permits

- **Found by:** a review of the oracle's changes.
- **Symptom:** A stream of retractions deferred ready pushes for 10 s. `NoStarvation` and promise 25 had gained an exception for it.
- **Cause:** The limit of the deferral exceeded the 5 s of the check, and each shared job in it could wait for silent peers again.
- **Fix:** No job defers writes once such jobs have run for 2 s, and they share one limit on the wait for peers with the job of the deferred writes.
  The exception is gone.
- **Test:** `a_stream_of_retractions_defers_pushes_for_a_bounded_time`, and `NoStarvation`.
- **Cost:** After those 2 s, a further retraction is merged with the rest of the burst.

[One rule](../cuts.md#retractions) has since replaced the limits of this fix, and its test.
