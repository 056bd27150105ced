# Pickled adapter beside model is ignored

- **Found by** an independent model-run test of the clients.
- **Symptom.** A directory with `model.safetensors` and `adapter_model.bin` was merged without the adapter, which `transformers` loads.
- **Cause.** Only safetensors files counted as models.
- **Fix.** The pickle counts as a second model if `adapter_config.json` exists, so the directory is refused.
- **Test.** `test_refuses_a_model_beside_a_pickled_adapter` in `python/tests/test_adapter_checks.py`.
- **Cost.** None.
