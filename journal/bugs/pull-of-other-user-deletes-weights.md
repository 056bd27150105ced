# A killed pull left no weights, on a file system with symbolic links

- **Found by:** an independent model-run test of the clients.
- **Symptom:** The directory had no weights during an update by another user, or on a nearly full disk.
- **Cause:** Any error of a link counted as a file system without links, whose fallback first deletes the weights.
- **Fix:** Only an unsupported symbolic link selects that fallback. A file that cannot get a hard link is copied, and any other error ends the pull.
- **Test:** `a_pull_whose_links_fail_leaves_one_whole_version` in the system tests.
- **Cost:** Another user's update needs space for a copy of the old files. On a file system with symbolic links but no hard links, the new files are
  copied twice as well. A subdirectory that is a mount point is refused if its files must change.
