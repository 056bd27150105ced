# A resubmission was merged beside its successor

- **Found by:** an independent model-run test of the fixes for writes and followers.
- **Symptom:** `activate --resubmit` of a spared push whose slot had moved on gave a model with both checkpoints.
- **Cause:** The entry named the slot of another team's push, so the command used an unnamed slot.
- **Fix:** The entry of a retracted contribution names the slot of its spared push. Without a named slot, the command gives `conflict`.
- **Test:** `testing/cases/bugs/resubmission_lands_beside_successor.py`, which `scripts/test` runs.
- **Cost:** None.
