# The oracle required a withdrawal after a preemption

- **Found by:** the simulation, with seed 173021006, shortly before `9d95416e`.
- **Symptom:** `PromptRetraction` failed for a node that was ready after an invalidated job.
- **Cause:** The job was preempted for a retraction's job, while the disk was storing another retraction of its set. [A preemption withdraws no version](retraction-waits-for-job-with-successor.md),
  and the job that follows cannot be preempted, so the delay is bounded.
- **Fix:** A job that ends as cancelled requires the withdrawal only if a stored retraction had invalidated it at the request for its cancellation.
- **Test:** The seed passes with this correction on the code that it failed on.
