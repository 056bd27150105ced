# Repaired round has a negative variance

- **Found by** an independent model-run test of the workflows.
- **Symptom.** The guide's repair served a `running_var` of -23.
- **Cause.** The fork added deltas of running statistics, which are relative to the old base, to the new one.
- **Fix.** A fork is refused if a carried payload has a statistic that differs in the new base. Keeping the old statistics in the new base would have kept a part of the retracted contribution.
- **Cost.** Such a round is repaired by a fork of its empty version, to which the checkpoints are pushed again.
- **Test.** `test_a_fork_carries_no_running_statistic_onto_another_value` in `python/tests/test_rounds.py`.
