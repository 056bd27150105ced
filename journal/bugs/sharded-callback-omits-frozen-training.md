# Sharded callback omits frozen training

- **Found by** an independent model-run test of the clients.
- **Symptom.** With FSDP, a LoRA run on a model that the same job had fine-tuned pushed only its adapter, without an error.
- **Cause.** Sharded tensors were not compared with the loaded files, and only those with `requires_grad` were refused.
- **Fix.** Rank 0 compares its shard of each `DTensor` with that region of the stored tensor, without a collective operation, and refuses a difference.
- **Test.** `python/tests/test_sharded_models.py`, and the script `sharded_callback_omits_frozen_training`.
- **Cost.** Rank 0 reads its shards at the start and at each save. Like an unsharded model, one whose loaded files are absent needs a download.
- **Limit.** A change that only other ranks hold is not detected. Nor is one in a strided shard, in a tensor that the loader fuses or splits, or under ZeRO-3 or the first FSDP.
