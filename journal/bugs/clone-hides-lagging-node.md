# A copy of a data directory hid a node from `--wait fleet`

- **Found by:** an independent model-run test of the core, and one of operations.
- **How it showed:** The command exited with 0 and listed no node, while the copy served a retracted delta.
- **Cause:** Rows and members were matched by node id.
- **Fix:** Answers name their process, queries drop only equal rows, and members are matched by address. This also applies to `status --fleet`. See
  [the design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_copy_of_a_data_directory_is_awaited_beside_its_original` in `crates/cli/tests/system/waits.rs`.
- **Cost:** Each answer to a wait has about 60 more bytes. A node that crashes and returns at another address leaves an unreachable member.
- **Later.** [Members by node id](../members-by-node-id.md) replaced the entries by address, and their expiry.
