# `pull` refused weights that it had written

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A directory with unedited weights of another recipe or pool was refused.
- **Cause:** The inventory did not list them, and only the pulled pool was asked for their manifest.
- **Fix:** A pull of only the weights lists them. Unlisted weights are looked up in every pool.
- **Test:** `pull_replaces_unedited_weights_of_another_recipe_or_pool` in the system tests.
- **Cost:** A hidden inventory beside `model.safetensors`, and one request for each pool. An earlier release's weights of another recipe or a deleted pool are still refused, since nothing shows that they are unedited.
