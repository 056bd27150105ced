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
- **Measured cost of both.** In an independent model-run test with debug builds on a loaded machine and 1 or 2 runs each, a LoRA run of a mixture of experts of 300 MB on 2 FSDP ranks took 6.4 to 7.9 s instead of 4.4 to 4.8 s. Its peak RSS grew by 1%.
  A sharded LoRA run with a resized embedding left 3.6 MB in the cache instead of one model of 1.8 MB: `compare_remote_embeddings` compares nothing there, and so exhausts `_iterate_comparisons`.
- **Open.** Any other change that only other ranks hold is not detected, as of some experts. Nor is one in a strided shard, in a fused tensor that is sharded along a later dimension, or under ZeRO-3 or the first FSDP.
  `test_refuses_a_frozen_shard_that_was_trained` is expected to fail for another rank's expert.
