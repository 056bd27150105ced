# The oracle held a copy against `version_gone` that had just arrived

- **Found by:** The simulation, seed 130002125 with `--sharing` on `437b604`.
- **Symptom:** `CorrectResponse` failed for a promotion that got `version_gone` 0.25 s after a heal.
- **Cause:** The oracle. The entry node's search had been complete on its side of the partition. A node of that side then fetched the payload, 6 ms before the answer and about 45 ms away. The oracle counted it as a holder since the write's start.
- **Fix:** A copy that was fetched during the write counts once it is 1 s old.
- **Test:** `a_new_copy_contradicts_version_gone_only_after_its_announcement`.
- **Cost:** None in the product.
