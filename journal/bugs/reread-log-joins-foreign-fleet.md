# A node with an unreadable log joined a foreign fleet

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** It adopted a fleet that had reused its seeds' addresses, whose nodes then served its delta.
- **Cause:** A node that had read no record counted as empty.
- **Fix:** While it has unread blocks and no record, it sends its hello only to peers that have a fleet, admits no empty node, and adopts only the fleet of a node id in its `members` file.
- **Cost:** If the whole log is lost for good and no remembered member runs, the node stays unready until an operator deletes `records.unread-N`, also with `--whole-fleet-start`.
- **Test:** `a_node_that_has_read_no_record_links_only_with_a_member_that_it_remembers`, and the script `reread_log_joins_foreign_fleet`.
