# One replacement stalled every node

- **Found by:** an independent model-run test of write semantics.
- **Symptom:** Replacing an inactive contribution of 3,000 slots held the state lock for a minute on every node, and again at each start.
- **Cause:** Each write of the batch listed all memberships to find one implicit slot, and that list took quadratic time. Stagings for many
  slots and kept heads had the same mistake.
- **Fix:** `get_selection` looks at the one slot. Memberships are listed by sorting and binary search, and kept heads are decoded once.
  Stored records keep their meaning, so those of an earlier release are cheap too.
- **Test:** `replacing_an_inactive_contribution_of_many_slots_is_not_cubic` in `crates/protocol`.
- **Cost:** None.
