# A test copy's writes entered the fleet's backup

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `backup create` on a file copy with its own key stored the test's retraction. A later `restore --restore-pool` brought it into production.
- **Cause:** The command compared only fleet ids, which a copy keeps.
- **Fix:** It applies the key rule of a start: rotations must connect the directory's key with the backup's, or `--previous-key-fingerprint` must name that.
- **Test:** System tests `backup::keys`.
- **Cost:** After a rotation that neither the node nor the backup has recorded, one run needs the flag.
