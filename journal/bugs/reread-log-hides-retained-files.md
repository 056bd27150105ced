# New nodes copied nothing for the records that a survivor read late

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After the survivor's crash, `rollback` gave `version_not_found`, and `activate` `version_gone`.
- **Cause:** The new nodes copied the retained files and the history once, for the records that they had at their catch-up.
- **Fix:** A survivor that has read no record [links with no empty node](reread-log-joins-foreign-fleet.md). One that has read some reports the number of its unread blocks in its history's listing.
  A node that has copied from it keeps asking, and repeats both copies, as after a union, whenever that number changes. That also covers a survivor that reads the blocks at its next start.
- **Rejected:** Letting no node with unread blocks catch up. A sole survivor with one bad sector would then serve nothing until its operator gave up that block.
- **Cost:** A node is briefly unready during a repeated copy. A page of the listing has 2 or more further bytes, which 3e43869e ignores.
- **Test:** `a_peer_stays_pending_until_a_copy_is_complete`, and the scripts `reread_log_hides_retained_files` and `reread_block_hides_retained_files`.
