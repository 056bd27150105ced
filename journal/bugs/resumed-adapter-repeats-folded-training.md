# Resumed adapter repeats folded training

- **Found by** an independent model-run test of the manual.
- **Symptom.** A LoRA job resumed its folded checkpoint in the same slot of round 2, and the model had round 1's update 2.4 times.
- **Cause.** A run of factors recorded no start, so the mark of the new pull decided. The same held for an adapter that was loaded with `PeftModel.from_pretrained`.
- **Fix.** Such a run [records its start](../run-starts.md) too. After a change of the base, the callback refuses factors that are already trained, unless `parent=` declares their start.
- **Test.** `test_after_a_fold` and `test_an_adapter_of_an_earlier_round_needs_its_parent` in `python/tests/test_resumed_runs.py`.
- **Cost.** In a later round, an adapter whose initialization sets both factors needs `parent=`.
