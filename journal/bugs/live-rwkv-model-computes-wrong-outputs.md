# Live RWKV model computes wrong outputs

- **Found by** an independent model-run test of the clients.
- **Symptom.** After one request and an update, RWKV's logits were 48% off. LeViT kept the attention biases of a retracted version. A search of transformers showed the same for Mimi's codebooks.
- **Cause.** An update wrote the state dict, and left the rescaling flag and the caches as they were.
- **Fix.** Each switch resets the derived state, and divides RWKV's matrices again. See [derived state](../derived-state-of-live-models.md).
- **Test.** `test_a_transformers_model_equals_a_fresh_load`, `test_a_module_with_a_cache_equals_a_fresh_load`. One case of the latter is an expected failure: a cache from before `follow_model` in a module outside transformers.
- **Cost.** Host copies of RWKV's rescaled matrices. Each pause walks the modules' attributes, which was not timed.
