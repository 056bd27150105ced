# A lagging node accepted a payload that an admin had removed in an ancestor

- **Found by:** a reading of the [guards](../write-guards.md), after [the checks of ancestors](../base-contents.md) were added.
- **Symptom:** A team's push to a later round succeeded at an entry node that lacked the admin's retraction, although its replicas had that.
- **Cause:** The plan read the ancestors' removals, and its guard had topics only for its own pool.
- **Fix:** The topic `AncestorRemovals` covers each payload that a team's push, activation, pin or promotion has checked in the ancestors.
- **Cost:** It needs a fleet that is finalized at wire 7. A push's `earlier_payloads` are still checked only on the entry node.
- **Test:** `a_push_is_planned_again_with_the_removals_in_an_ancestor_that_only_a_replica_has`.
