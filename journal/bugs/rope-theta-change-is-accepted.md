# Rope theta change is accepted

- **Found by** an independent model-run test of inputs.
- **Symptom.** Another `rope_theta` passed if the base's config omitted the key.
- **Cause.** A key needed a value on both sides. `token_dropout` also counted as a training setting.
- **Fix.** An omitted key has its model type's default.
- **Test.** `test_refuses_a_changed_value_that_the_base_omits`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
