# Partial state dict updates untied matrix

- **Found by** an independent model-run test of inputs.
- **Symptom.** A frozen embedding got the trained head's values.
- **Cause.** Equal matrices counted as tied, even if the base's config separates them.
- **Fix.** An input without a config has the ties of the base's config.
- **Test.** `test_keeps_a_frozen_embedding_that_equals_the_untied_head`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
