# Resumed run cancels previous round

- **Found by** independent model-run tests of the manual and of the workflows.
- **Symptom.** A job without `parent=` pulled round 2 and resumed its checkpoint of round 1. The push succeeded, and the other team's round 1 fell from 0.500 to 0.004 of the model. On a repaired base, a retracted contribution returned.
- **Cause.** The run's start was recorded by pool name. Without an entry for the new name, `push` trusted the config's mark, which was that of the new pull.
- **Fix.** Every run [records its start](../run-starts.md) as a base hash and a set digest. A resumed run is refused in a pool with another base, or without a record, and gets its first mark back.
- **Test.** `test_after_a_fold`, `test_after_the_repair_of_a_base` and `test_a_checkpoint_of_the_previous_release_needs_its_digest` in `python/tests/test_resumed_runs.py`.
- **Cost.** A checkpoint of 3e43869e needs a whole digest as `parent=` at its first resumption. So does a run that resumes in a later round or on a repaired base.
