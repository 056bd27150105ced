# A partition ended the copies of retained files

- **Found by:** an independent model-run test of the core.
- **Symptom:** New nodes that were cut off for 40 s never resumed their copies. Once the old nodes had stopped, a deleted pool and a replaced checkpoint were gone.
- **Cause:** [That of a reboot](interrupted-copy-abandons-retained-files.md). If the old nodes were down before the listing, the new ones did not even search.
- **Fix:** Both kinds of blob are searched again when a member returns. See [the design](../deferred-copies.md).
- **Test:** `new_nodes_resume_their_copies_after_a_partition` and `new_nodes_copy_the_payloads_of_members_that_were_down_at_the_listing` in the simulation.
