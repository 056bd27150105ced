# A pull of the weights blocked later pulls of their directory

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** `pull` refused a module's file that it had written itself.
- **Cause:** That pull did not update the directory's inventory.
- **Fix:** Every pull lists the module files that it writes. An edited config stays unlisted.
- **Test:** `a_directory_pull_replaces_what_a_pull_of_the_weights_wrote_but_no_edited_config` in the system tests.
- **Cost:** A hidden inventory beside weights that have modules.
