# A power loss and a full disk dropped a published slot

- **Found by:** an independent model-run test of the limits that the journal and the documents admitted.
- **Symptom:** The node became ready with a model that lacked a contribution which it had published.
- **Cause:** A start reads the published slots from the history, whose last entry was lost.
- **Fix:** The entry is durable before the publication. See [the design](../durable-history.md).
- **Test:** `testing/cases/bugs/power_loss_and_full_disk_drop_published_slot.py`, which `scripts/test` runs.
- **Cost:** As in the design.
