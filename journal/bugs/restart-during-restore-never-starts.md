# A restart during a restore stalled the start

- **Found by:** an independent model-run test of the fixes for cold starts.
- **Symptom:** A restored node and two empty ones stayed unready if one of those had restarted. It was a regression of 269f895f.
- **Cause:** [An unfinished adoption](restarted-empty-nodes-serve-stale-records.md) stopped every start as a new fleet, also that of the restored node.
- **Fix:** A node reports that it has only adopted its fleet. A restored node counts it as new, since it could start with empty nodes anyway. The others follow the restored node.
- **Test:** `only_a_restored_node_starts_with_a_node_that_has_restarted_during_its_adoption`, and the script `restart_during_restore_never_starts`.
