# The retraction of a replaced contribution waited for a burst of pushes

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The retraction was served only with all ready pushes, seconds later.
- **Cause:** A retraction's job could only empty a slot, which is not permitted if the slot has a successor.
- **Fix:** The job advances that slot to its next value. The oracle checks the slot by the rules of every job.
- **Test:** `the_job_of_a_retraction_keeps_replaced_contributions_until_they_are_retracted`, and the script of this name.
- **Cost:** One more version.
- **What remains:** If the later write is a rollback, or either contribution has a second slot, the slot cannot advance alone, and all writes are merged together.
