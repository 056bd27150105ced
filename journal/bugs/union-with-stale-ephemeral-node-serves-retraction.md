# A union took the records of a stale ephemeral node

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** In a cut-off site, `fleet unite` with a stale ephemeral node of the main fleet succeeded, and the site served a retracted contribution.
- **Cause:** Only a node in a cold start reported that its fleet lacks a majority, and an ephemeral node takes no part in one.
- **Fix:** An ephemeral node reports that until it has caught up.
- **Test:** The script `union_with_stale_ephemeral_node_serves_retraction`.
