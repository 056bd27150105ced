# A node's damaged base fails its backups (open)

- **Found by:** an independent model-run test of storage.
- **Symptom:** After a bit of a node's base has flipped, each `backup create` with a new encoded payload fails until the node has repaired that base. The previous backup stays intact. 3e43869e succeeded, since it decoded nothing.
- **Cause:** A run decodes each new payload against the node's files only, although the backup has an intact base.
- **Options:** Storing the payload undecoded would admit the undecodable files that the decoding excludes. A fix needs the decoder to read chunks from the location, which was not built.
- **Test:** `damaged_base_of_node_blocks_backup`, an expected failure.
