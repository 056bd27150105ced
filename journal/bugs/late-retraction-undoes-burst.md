# A late retraction undid the merge of a burst

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A retraction near the end of a burst's merge took longer than the rest of that merge, and the burst was then merged again.
- **Cause:** A tile had one copy of its sums. The retraction's job subtracted the burst from each tile that the cancelled job had updated.
- **Fix:** A merge of [several additions](../sparse-merge-updates.md#copies-of-the-sums) keeps each tile's previous sums, and every merge starts from the closer copy. The copies are dropped when a job of
  the whole ready set ends. Choosing the job by the cancelled one's progress was rejected, since a retraction would still wait for half of the burst.
- **Test:** `a_retraction_late_in_a_burst_neither_subtracts_nor_repeats_the_burst`, and the script of this name.
- **Cost:** Such a merge copies the sums, and takes up to twice their memory within `--merge-memory`. A retracted payload stays on disk for one more job.
- **What remains:** A tile whose copy does not fit in `--merge-memory` still subtracts the burst.
