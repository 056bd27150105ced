# Adapter without trained biases is accepted

- **Found by** an independent model-run test of the clients.
- **Symptom.** An adapter with `bias="lora_only"` and no biases in its file was merged without their training.
- **Cause.** The check for completeness ignored `bias`.
- **Fix.** The biases that PEFT trains for `lora_only` and `all` are required like selected modules.
- **Test.** `test_refuses_an_adapter_that_lacks_its_trained_biases` in `python/tests/test_adapter_checks.py`.
- **Cost.** None.
