# `pull` overwrote a user's checkpoint

- **Found by:** an independent model-run test of the clients, and one of inputs.
- **Symptom:** A directory from `save_pretrained` was replaced, with status 0.
- **Cause:** `find_stale_files` exempted every name that the version has.
- **Fix:** Such a file must have the version's content or be in the inventory, and the weights must have a `set_digest` in their header. The
  check runs before the download and again before the switch, when the modules' names are known. Weights are not compared by hash, so that
  `pull` still repairs a damaged output; an edit that keeps that header entry is replaced.
- **Test:** `pull_overwrites_no_file_that_it_did_not_write` in the system tests.
- **Cost:** A directory with an edited config, or a copy of the base, is refused. Config files are hashed twice more for each pull.
