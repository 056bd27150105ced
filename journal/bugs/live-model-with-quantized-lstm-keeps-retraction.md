# A live model never updated a quantized LSTM

- **Found by** an independent model-run test of the clients.
- **Symptom.** After `quantize_dynamic`, the follower reported each digest, and the layer kept its first weights.
- **Cause.** The state dict has packed objects instead of that layer's tensors, so they counted as lacking, like those of a head.
- **Fix.** A model that has a layer, other than `Identity`, but not the pool's weight of that layer is refused.
- **Test.** `test_refuses_a_quantized_recurrent_layer` in `python/tests/test_derived_state.py`.
