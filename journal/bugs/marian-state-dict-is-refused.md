# Marian state dict is refused

- **Found by** an independent model-run test of the clients.
- **Symptom.** The state dict of a `MarianMTModel` was refused for its position embeddings.
- **Cause.** The loader computes them, and the saved base lacks them.
- **Fix.** They are ignored if they have the computed values.
- **Test.** `test_ignores_only_the_computed_position_embeddings_of_marian` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** None.
