# Resumed adapter repeats contribution

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A run that trained an adapter and norms, and resumed after a later pull, pushed another team's update of the norms again.
- **Cause.** A PEFT checkpoint restores no tensor outside the adapter. Those came from the later pull, but the recorded parent was subtracted.
- **Fix.** Such a run is refused when it begins, unless it has loaded its parent. Subtracting the later version instead is wrong for saved modules, and conflicts once that version has the slot's own contribution.
- **Test.** `test_a_resumed_adapter_trains_other_tensors_only_from_its_parent` in `python/tests/test_training.py`.
- **Cost.** The restarted job must pull its parent by digest.
