# Module state dict is refused

- **Found by** an independent model-run test of inputs.
- **Symptom.** The state dict of a `SentenceTransformer` with a Dense module was refused.
- **Cause.** It numbers the modules that the pool names by directory.
- **Fix.** `2.linear.weight` matches the tensor of `2_Dense`.
- **Test.** `test_gives_the_state_dict_of_a_sentence_transformer_the_id_of_its_checkpoint`.
- **Costs.** None.
