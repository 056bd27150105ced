# A write stayed in one region although a clone ran in another

- **Found by** simulation seed 154000096.
- **Symptom.** `TwoRegions` failed in a fleet whose second region had only clones of the first one's nodes.
- **Cause.** A peer with the node id of a selected replica was never selected.
- **Fix.** It is selected if its region has no replica. Clones still count once.
- **Test.** Only that seed, which replays on its own commit.
- **Cost.** One more copy of such a write.
