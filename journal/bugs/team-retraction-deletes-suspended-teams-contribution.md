# The retraction of one team deleted a suspended team's contribution

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** An admin blocked and deactivated a team. `retract --team` of another team, which had only staged the same tensors, retracted the first team's contribution for good.
- **Cause:** Since `12623fb6`, a blocked team that had a contribution live in no slot was no owner of it. The simulation's oracle had the same rule.
- **Fix:** That rule is undone: a team's retraction retracts only what no other team has pushed. To ignore an owner whose own retraction has covered the contribution would need a record of that, which a staged copy does not get. The oracle requires a sole owner, and the history check requires that the removal of every owner leaves nothing served.
- **Cost:** A shared contribution is `inactive` after the retraction of all its owners, and each result lists it as `kept`.
- **Test:** `a_retraction_keeps_the_contribution_of_a_suspended_team`; the simulation's defects `RetractSharedContribution` and `DeselectOtherOwner`; `a_shared_contribution_is_served_until_each_owner_is_removed_after_its_push`.
