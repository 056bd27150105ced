# Pooling mode change is accepted

- **Found by** an independent model-run test of inputs.
- **Symptom.** A checkpoint with CLS pooling passed in a pool with mean pooling.
- **Cause.** sentence-transformers has renamed the keys.
- **Fix.** Both configs get the current keys first.
- **Test.** `test_compares_pooling_modes_across_releases`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
