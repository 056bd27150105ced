# Headless checkpoint overwrites head

- **Found by** an independent model-run test of inputs.
- **Symptom.** A flan-t5 checkpoint from `AutoModel` replaced the served head with the embedding.
- **Cause.** The conversion trusted `tie_word_embeddings`, which `transformers` 5 saves as true for the T5 family.
- **Fix.** A class without a head leaves a separate head unchanged.
- **Test.** `test_keeps_the_head_that_a_headless_checkpoint_lacks`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
