# Retractions kept deferring pushes whose merge was no longer than theirs

- **Found by:** the simulation, with seed 161002500 and `--sharing` on `a5d4d02`.
- **Symptom:** Under a stream of retractions, three jobs that only retracted took 11.5 s, and 40 ready pushes stayed unpublished.
- **Cause:** `may_defer_writes` [renewed the deferral](spaced-retractions-in-burst-withdraw-latest.md) by the clock alone. Where every merge takes equally long, as with
  `--mask redraw` or in the fallback of a shared merge, that published no retraction sooner, and could preempt the pushes' job before its end.
- **Fix:** A renewal also needs a job with the deferred writes that has run longer than the last deferring job. A fixed cap was rejected, since spaced
  retractions would then withdraw `latest` during a long burst again.
- **Test:** `pushes_whose_merge_is_no_longer_than_that_of_a_retraction_are_deferred_only_once`.
- **Cost:** If retractions of unpublished pushes cancel every such job sooner, the node withdraws its version, as under any stream that outpaces its merges.

A burst whose merge takes longer than the gaps between retractions is still cancelled by each of them, which is the limit of promise 25.

[One rule](../cuts.md#retractions) has since replaced the limits of this fix, and its test.
