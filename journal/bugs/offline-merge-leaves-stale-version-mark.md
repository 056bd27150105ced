# `merge` left another version's digest in a config

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** `push` refused the right parent, and advised one whose delta cancels a contribution.
- **Cause:** Only `pull` updated `_mergemesh_version`, and not for the weights of diffusers.
- **Fix:** Both commands update it with one function, for both names of the weights.
- **Test:** `the_mark_of_a_config_follows_its_weights` in the system tests.
- **Cost:** None.
