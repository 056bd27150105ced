# Diffusers legacy names are refused

- **Found by** an independent model-run test of inputs.
- **Symptom.** A VAE with early attention names refused its own fine-tunes.
- **Cause.** diffusers renames those at loading.
- **Fix.** Both sides get the current names.
- **Test.** `test_matches_the_attention_names_of_early_diffusers_files`.
- **Costs.** None.
