# Adapter after weights pull restores retraction

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A saved module restored a retracted update after a pull of only the weights, or a second Hub download to one `local_dir`.
- **Cause.** `pull` recorded a replaced version only beside a marked config, and `huggingface_hub` records none.
- **Fix.** `pull` records it beside any config of `transformers` or diffusers, and a version in a `local_dir` counts as ambiguous.
- **Test.** The script, and `test_the_refusal_of_saved_modules_names_the_digest` in `python/tests/test_parents.py`.
- **Cost.** An adapter with saved modules of a version in a `local_dir` always needs the digest.
