# `pull` deleted a module's weights behind a link

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With `2_Dense` as a symbolic link, `pull` exited with 0 and left the module without weights.
- **Cause:** The switch's relative link dangled behind the linked directory, and a dangling link means a deleted file.
- **Fix:** `apply_changes` refuses to change a file behind a linked subdirectory, which may also belong to another model.
- **Test:** `pull_changes_nothing_behind_a_linked_subdirectory` in the system tests.
- **Cost:** Such an output needs a real directory.
