# `pull --lambda` failed in a round with a retraction in its base

- **Found by:** an independent model-run test of the workflows.
- **Symptom:** It replaced the output, and then gave `version_not_found`.
- **Cause:** It read the retracted ids by the variant's digest, which is no version of the pool.
- **Fix:** It reads them with the download's parameters. That read still follows the change of the output.
- **Test:** The script `recipe_variant_fails_after_base_retraction`.
