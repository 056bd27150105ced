# Trainable tokens of t5 omit head

- **Found by** an independent model-run test of inputs.
- **Symptom.** The served head lacked the rows that PEFT had applied to it.
- **Cause.** PEFT follows the loaded flag, which differs from the file's in `transformers` 5.
- **Fix.** The adapter is refused, since it does not record that release.
- **Test.** `test_refuses_trainable_tokens_that_peft_may_apply_to_a_separate_head`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
