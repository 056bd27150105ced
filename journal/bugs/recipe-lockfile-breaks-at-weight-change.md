# An activation with a weight broke a trial's lockfile

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** `pull --lockfile` failed on every node, although every contribution was live.
- **Cause:** `with` took each contribution's current weight.
- **Fix:** The client sends the lockfile's weights as `with_weights`.
- **Test:** `the_lockfile_of_another_recipe_gives_its_model_or_fails` in the system tests.
- **Cost:** One request parameter, which nodes of earlier releases refuse. The pull still fails if `with` now displaces another contribution.
