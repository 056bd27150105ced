# A purge drops a fold that it has not observed

- **Found by:** an independent model-run test of workflows.
- **Symptom:** Both sides of a partition made the same fold, and one purged it. After the heal the other fold was in no listing, and could not be restored.
- **Cause:** A purge spared unobserved contributions, pins and files. A fold has only its creation, and so has a new pool.
- **Fix:** The record kind `PurgeObservedCreations` lists the creations that it has observed, in each of its records, and spares the base for any other. A list in the old kind would not do: its absence could not be told from a record that has not arrived.
- **Cost:** It needs a fleet that is finalized at wire version 7. A reversible deletion still counts as having observed every creation, so that base stays for its 7 days only.
- **Test:** `a_purge_spares_the_base_for_a_creation_that_it_has_not_observed`. The simulation's oracle now fails a node that deletes such a base, and no longer expects such a pool to be empty.
