# `pull` overwrote edited weights

- **Found by:** an independent model-run review of the fixes.
- **Symptom:** Weights that were saved again with their metadata were replaced without an error.
- **Cause:** Any `set_digest` in the header counted as unedited.
- **Fix:** The inventory has the hash of the weights. Weights that it lacks must match the node's manifest of their digest.
- **Test:** `pull_refuses_edited_weights_that_still_have_their_digest` in the system tests.
- **Cost:** Damaged weights in a directory are refused too, and so are those that an earlier release pulled from another pool. A follower then exits.
