# A restart during a restore stalls the start (open)

- **Found by:** an independent model-run test of the fixes for cold starts.
- **Symptom:** A restored node and two empty ones stay unready if one of those has restarted. `/readyz` names `--whole-fleet-start`. It is a regression of 269f895f.
- **Cause:** [An unfinished adoption](restarted-empty-nodes-serve-stale-records.md) stops every start as a new fleet, also that of the restored node.
- **Options:** The restored node could ignore such reports, since its records are its own. No fix has been tried. The earlier fix stays, since its bug served a retracted contribution.
- **Test:** `restart_during_restore_never_starts`, an expected failure.
