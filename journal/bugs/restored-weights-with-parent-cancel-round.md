# Restored weights with a pulled parent erase a round (open)

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** A resumed job that names the next round's directory as its parent cancels the other team's delta.
- **Cause:** `confirm_parent` trusts the fresh mark for a movable parent, so `check_previous_base` does not run.
- **Options:** Run that check for such a parent too. No fix has been tried.
- **Test:** `restored_weights_with_parent_cancel_round`, an expected failure.
