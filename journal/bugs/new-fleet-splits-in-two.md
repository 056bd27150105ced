# Two sides of a new fleet founded two fleets

- **Found by:** seed 945004867, and an independent model-run test on real nodes.
- **Symptom:** A fleet without a write was partitioned, and 3 new nodes joined one side. Both sides took a write, and served different models after the heal.
- **Cause:** The fleet ids were the hashes of the 3 lowest known node ids, which the new nodes had.
- **Fix:** The first write has an id for every known node; [the design](../inferred-identity.md) has the options. The simulation's operator no longer unites two foundings that knew a common node.
- **Cost:** One record for each founding member.
- **Test:** `fleets_link_if_they_share_one_founding_member` and `sides_that_have_been_members_together_heal_although_each_has_gained_many_nodes`.
