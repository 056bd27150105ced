# BatchNorm checkpoint escapes the guards of rounds

- **Found by** an independent model-run test of the workflows.
- **Symptom.** A later round accepted the unchanged file of a folded or a retracted checkpoint, if the model had running statistics.
- **Cause.** Their deltas are relative to the receiving pool's base, so the payload hash differs in each round.
- **Fix.** `push` computes the hash for each base since the parent's, and sends them as `earlier_payloads`. The node refuses the push if it would refuse one of those.
- **Cost.** Such a late push downloads and hashes once for each of those rounds. A base that no node retains is skipped, unless it is the parent. No record stores the hashes, so a retraction [infers the other round](retraction-omits-round-with-other-statistics.md).
- **Test.** `test_later_rounds_recognize_a_checkpoint_with_running_statistics` in `python/tests/test_rounds.py`.
