# Adapter beside model file is accepted

- **Found by** an independent model-run test of the clients.
- **Symptom.** A trained head in `model_head.safetensors` beside an adapter was dropped.
- **Cause.** Every name that began with `model`, `pytorch_model` or `adapter_model` counted as a copy.
- **Fix.** Only the exact names do. A whole model's file must also have the tensor names of an adapted model, unless the path selects the adapter's file.
- **Test.** `test_accepts_only_copies_beside_an_adapter` in `python/tests/test_adapter_checks.py`.
- **Cost.** A directory with an adapter and a pickle of the unchanged base needs the path of the adapter's file.
