# A backup replaced an intact payload by one that decodes nowhere

- **Found by:** a model-run review of the backups, after a rebase had written such a file.
- **Symptom:** By the code, `backup create` took the node's new file of a payload, and deleted the earlier one.
- **Cause:** It checked only the stored hash, which the node had computed from the wrong bytes.
- **Fix:** It decodes each new encoded file with its chain first. If that fails, it keeps the previous backup's form, or waits and fails.
- **Test:** System test `a_damaged_or_undecodable_file_of_the_node_is_not_copied_and_replaces_nothing`.
- **Cost:** One decoding for each copied payload, on a quarter of the cores.
