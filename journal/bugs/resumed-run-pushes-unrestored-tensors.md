# A resumed run pushed other teams' contributions in the tensors that were not restored

- **Found by** an independent model-run test of the clients.
- **Symptom.** A restarted job pulled again and resumed a Mixtral. After another team's retraction, 50 of 65 tensors kept that team's delta.
- **Cause.** transformers 5 saves fused and renamed tensors under their stored names, and resumes with `load_state_dict(strict=False)`. They kept the second pull's values, from which the callback subtracted the first.
- **Fix.** A resumed run compares the weights of all ranks, or an adapter's tensors besides its factors, with the checkpoint's files, and refuses a difference. No callback receives that directory, so it is read from the caller's `resume_from_checkpoint`.
- **Cost.** One more read of the checkpoint. Such a job must load its model from the checkpoint; before, it silently lost those tensors' training. Shards of fused tensors and checkpoints without safetensors files are not compared; FSDP and DeepSpeed restore those under the model's own names.
- **Rejected.** Checksums in the `Trainer`'s state cost a pass at each save, and fail after a change of the number of ranks. Restoring the tensors would repeat the loader's conversions on every rank.
- **Test.** `test_a_restart_refuses_weights_that_the_trainer_has_not_restored` and `test_a_restart_verifies_the_saved_modules_of_an_adapter` in `python/tests/test_training_restarts.py`.
