# Late adapter with round name counts twice

- **Found by** an independent model-run test of the workflows.
- **Symptom.** A LoRA run on a pulled version was folded. Its next adapter, pushed with `--parent` and that round's name, was accepted, and the model had 2.1 times the run's training instead of 1.1.
- **Cause.** The first push had recorded the pulled version, and a round's name means its base, so the two had different starts. Factors are the same for any parent, so one run can name any version of its round.
- **Fix.** An earlier round's base matches every contribution of the slot that was folded since and has no other base as its start. For any other parent, the node finds the round that has that version, and checks its base. If no node knows the version, it checks every ancestor's.
- **Test.** `test_a_late_adapter_repeats_no_run_of_its_round` in `python/tests/test_rounds.py`.
- **Cost.** A different late run of that round needs another slot, also a full checkpoint. So does a run in a folded slot whose parent no node knows at its first push.
