# Page search misses second slot

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** For a contribution that was live in the slots `daily` and `best`, the search for one of them listed nothing.
- **Cause.** A listing entry had one `slot`, and the page matched only that.
- **Fix.** An entry's `other_slots` has the other slots in which it has the same state. The page shows and matches those too.
- **Test.** `test_finds_a_contribution_in_each_of_its_slots`.
- **Cost.** One more lookup of slots for each entry.
