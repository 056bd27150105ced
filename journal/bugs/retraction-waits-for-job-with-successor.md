# A retraction waited for a burst whose job had the successor

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** Replacing a checkpoint and then retracting it during a burst took 8 to 10 s instead of 0.6 s.
- **Cause:** A retraction cancelled only a job whose set had the contribution.
- **Fix:** A retraction's job also preempts a running job that has 2 or more of the pushes that it defers. A preemption withdraws no version.
- **Test:** `a_retraction_cancels_a_burst_that_has_the_successor`, and the script of this name.
- **Cost:** One more version, and the burst waits for its merge.
- **Later:** A slot that a team's deactivation or a shared contribution tied to others was still merged with the burst, until [groups of writes](../cuts.md#retractions).
