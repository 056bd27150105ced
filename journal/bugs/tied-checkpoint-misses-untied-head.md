# Tied checkpoint misses untied head

- **Found by** an independent model-run test of inputs.
- **Symptom.** A tied checkpoint left the separate head of a base without a config unchanged.
- **Cause.** Only the base's config could mark it as untied.
- **Fix.** Different values do so too.
- **Test.** `test_updates_the_separate_head_of_a_base_without_a_config`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
