# A failed `lstat` dropped an object from a backup

- **Found by:** an independent model-run test of storage.
- **Symptom:** One EIO in a backup's directory made `backup create` call an intact object missing, and delete it. For a purged pool it was the last copy. No release had the bug.
- **Cause:** The library's listing of a directory omits an entry whose `lstat` fails.
- **Fix:** A run reads each previous object that the listing lacks. If that read fails, the object is replaced from the node, or the attempt fails.
- **Test:** `failed_stat_drops_backup_object`.
