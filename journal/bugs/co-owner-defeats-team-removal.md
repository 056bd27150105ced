# A second owner kept a contribution live through the removal of both

- **Found by:** an independent model-run test of suspected weaknesses.
- **Symptom:** Two teams pushed the same tensors. `retract --team` of each succeeded, and every node kept serving them.
- **Cause:** A team's removal skipped every contribution with another owner, even a removed or blocked one.
- **Fix:** It empties the team's own slots of a shared contribution, in a second batch if that stays live, since a wait would take it for a lost removal. For an admin, a blocked team that does not have it live is no owner, so the last removal retracts or restricts it. A record of ended ownership would cover unblocked teams too, but needs a new kind. Ignoring every blocked owner would delete the live work of a team that is only paused.
- **Cost:** Without the block that the manual prescribes, the contribution ends `inactive`, and a retraction lists it as `kept`. A blocked team's staged or replaced copy of a removed team's tensors is retracted with them.
- **Test:** `the_removal_of_each_owner_removes_a_shared_contribution`.
