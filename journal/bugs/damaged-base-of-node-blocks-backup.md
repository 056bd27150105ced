# A node's damaged base failed its backups

- **Found by:** an independent model-run test of storage.
- **Symptom:** After a bit of a node's base had flipped, each `backup create` with a new encoded payload failed until the node had repaired that base. 3e43869e succeeded, since it decoded nothing.
- **Cause:** A run decoded each new payload against the node's files only, although the backup had an intact base.
- **Fix:** After a failure, it decodes again, and reads each damaged or missing chunk of a base or a link from the backup. The payload's hash verifies those chunks.
- **Cost:** A second decoding, only after a failure.
- **Test:** The system test `a_new_payload_is_decoded_against_the_stored_base_if_the_nodes_is_damaged_or_missing`.
