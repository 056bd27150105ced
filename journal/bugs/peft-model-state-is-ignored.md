# `PeftModel` state is ignored

- **Found by** an independent model-run test of the clients.
- **Symptom.** After `set_scale`, `merge_adapter` or a converted PiSSA initialization, the pool got another update than that of `merge_and_unload()`.
- **Cause.** The adapter's config was trusted, and its layers and base weights were not read.
- **Fix.** A merged, disabled or rescaled layer is refused. Changed base weights are pushed. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_refuses_layers_that_differ_from_their_config` and `test_pushes_the_base_weights_that_an_initialization_has_changed` in `python/tests/test_training.py`.
- **Cost.** A refusal where a caller could be served by rescaling the factors.
