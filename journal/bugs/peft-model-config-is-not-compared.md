# `PeftModel` config is not compared

- **Found by** an independent model-run test of inputs.
- **Symptom.** An adapter that was trained with RoPE scaling was accepted by a pool without it.
- **Cause.** PEFT does not save the model's config.
- **Fix.** `push` and the callback save it beside the adapter, so it is compared like that of a checkpoint. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_compares_the_config_of_a_peft_model` in `python/tests/test_training.py`.
- **Cost.** None.
