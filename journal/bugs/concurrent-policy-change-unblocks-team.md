# A concurrent policy change removed a block

- **Found by:** an independent model-run test of the limits that the journal and the documents admitted.
- **Symptom:** An admin blocked a team on one side of a partition, and changed two limits on the other. After the heal the team could push
  again.
- **Cause:** The policy was one register, whose highest-ordered write won whole.
- **Fix:** Each rule is a register. Trailing bytes on `SetPolicy` name the write that last changed each rule, and the writes that the record
  has observed. Concurrent changes of one rule give the stricter value. The head that a client names covers all concurrent writes, so a
  write cannot supersede one that its client has not seen. Records without those bytes keep their meaning. Taking the stricter of the
  concurrent whole policies would be simpler, but then an unrelated change would undo a concurrent unblock.
- **Test:** `concurrent_changes_of_different_rules_all_hold` and its neighbors in `crates/crdt/tests/policy.rs`. The history checker now
  requires each acknowledged rule in the final policy.
- **Cost:** Up to 5 KB more in a policy record. The block list is one rule, so an unblock loses against a concurrent block of another team.
