# Adapter of unmarked lora merge drops training

- **Found by** a review of [a related fix](bug-adapter-of-lora-tuned-pull-drops-training.md).
- **Symptom.** With `--parent`, an adapter of an unmarked model with a merged LoRA is accepted, and the served model lacks that LoRA.
- **Cause.** That comparison, like the one in `merge`, needs a majority of the sampled tensors to differ. The base's sample can also miss every changed tensor.
- **Open.** The related fix refuses on one difference. It was not applied here, since an adapter names the unmarked base after `load_state_dict` of its parent, and would be refused too.
- **Test.** The script `adapter_of_unmarked_lora_merge_drops_training`, an expected failure.
