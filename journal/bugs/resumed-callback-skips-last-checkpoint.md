# Resumed callback skips last checkpoint

- **Found by** an independent model-run test of the clients.
- **Symptom.** After a failed last push, a restarted job resumed its final checkpoint, trained no step and succeeded. The slot kept an earlier step.
- **Cause.** The callback pushed only the checkpoints that its own run had saved, and nothing recorded a push.
- **Fix.** The end of a run records its last push in the checkpoint's `mergemesh_pushed.txt`. A run that saves nothing pushes the resumed checkpoint unless it has that record. The first push may have been saved and then deactivated or rolled back, so it fails instead if the slot has an inactive or replaced contribution of that step, pushed since the first run's start.
- **Test.** `python/tests/test_training_restarts.py`, and the script `resumed_callback_skips_last_checkpoint`.
- **Cost.** Another team's contribution with the same slot name and step can cause that refusal.
- **Limit.** The checkpoint must be in `output_dir`, and saved by a run of this release with a callback for the same pool and slot.
