# A node with unread records counted in a majority

- **Found by:** an independent model-run test of storage.
- **Symptom:** Two stale nodes and one with an unreadable record log started a fleet of five, and served a retracted contribution.
- **Cause:** Only the node itself knew that it had unread records.
- **Fix:** It adds a hash of its id and incarnation to `remembering_ids` of its start report, and a second one once it has read them. Peers don't count it in between. The message is unchanged, and nodes of 3e43869e relay those values without using them.
- **Cost:** A cold start needs a majority of nodes with readable logs, or `--whole-fleet-start`.
- **Test:** `a_majority_counts_no_member_with_unread_records`.
