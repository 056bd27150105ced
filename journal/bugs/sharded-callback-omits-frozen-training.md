# Sharded callback omits frozen training

- **Found by** an independent model-run test of the clients.
- **Symptom.** With FSDP, a LoRA run on a model that the same job had fine-tuned pushed only its adapter, without an error.
- **Cause.** Sharded tensors were not compared with the loaded files, and only those with `requires_grad` were refused.
- **Fix.** Rank 0 compares its shard of each `DTensor` with that region of the stored tensor, without a collective operation, and refuses a difference.
- **Test.** `python/tests/test_sharded_models.py`, and the script `sharded_callback_omits_frozen_training`.
- **Cost.** Rank 0 reads its shards at the start and at each save. Like an unsharded model, one whose loaded files are absent needs a download.
- **Fused and split tensors.** Rank 0 pads its shard with NaN to the whole shape, converts that to the stored form, and compares the other elements. That takes about twice the largest such tensor in memory.
  Of 182 causal architectures, 48 gained compared tensors, and no unchanged model differed. The test is `test_refuses_a_frozen_shard_of_a_converted_tensor_that_was_trained`.
- **Other ranks.** At the start, rank 0 compares their checksums of the embedding and the head, since a job may set the rows of a few tokens. Doing so for every tensor would read the whole model while the other ranks wait.
  The test is `test_refuses_an_adapter_whose_frozen_embedding_differs_only_on_another_rank`.
- **Open.** Any other change that only other ranks hold is not detected, as of some experts. Nor is one in a strided shard, in a fused tensor that is sharded along a later dimension, or under ZeRO-3 or the first FSDP.
  `test_refuses_a_frozen_shard_that_was_trained` is expected to fail for another rank's expert.
