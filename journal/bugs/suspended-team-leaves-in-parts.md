# A deactivated and then retracted team left in parts

- **Found by:** an independent model-run test of the fixes for publishing.
- **Symptom:** After a heal, versions had some of the team's contributions.
- **Cause:** A retraction named the writes that had replaced its contribution, but not one that had deactivated it.
- **Fix:** It names every head that does not select the contribution.
- **Test:** `a_retraction_names_the_deactivation_that_it_follows` in `crates/protocol`.
- **Cost:** A node that gets the retraction first waits for that write.
