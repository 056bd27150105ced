# A member that was down stayed listed after 7 days

- **Found by:** an independent model-run test of operations.
- **How it showed:** `status --fleet` listed it until another member changed.
- **Cause:** Members expired only when the list was saved.
- **Fix:** A node looks for expired members every 5 s.
- **Test:** `forgets_a_member_that_is_down_although_no_other_one_changes` in `crates/protocol/src/peers/membership/tests.rs`.
- **Cost:** One pass over the members every 5 s.
- **Later.** [Members by node id](../members-by-node-id.md) replaced the entries by address, and their expiry.
