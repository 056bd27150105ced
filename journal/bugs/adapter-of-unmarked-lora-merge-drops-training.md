# Adapter of unmarked lora merge drops training

- **Found by** a review of [a related fix](adapter-of-lora-tuned-pull-drops-training.md).
- **Symptom.** With `--parent`, an adapter of an unmarked model with a merged LoRA was accepted, and the served model lacked that LoRA.
- **Cause.** That comparison, like the one in `merge`, needed a majority of the sampled tensors to differ. The base's 16 tensors could miss every changed one, and updates below a step of BF16 did not count.
- **Fix.** The named model must equal the base, the parent or the version that it names, in a sample of every matrix and layer tensor. Only a conversion of the dtype explains a difference.
  A head or an embedding is ignored if either side is closer to zero than to the other, since a new head may start at zero.
- **Test.** `test_refuses_an_adapter_of_a_merged_lora` and `test_refuses_an_adapter_of_a_model_with_one_trained_tensor` in `python/tests/test_parents.py`.
- **Cost.** One range request for each such tensor of the base, 16 at a time, if the named model is on the client's machine. A change of a few rows can still pass.
