# A finished job that was requeued undid a rollback or a retraction

- **Found by** an independent model-run test of the clients.
- **Symptom.** The removed contribution was live again, or with a constant learning rate the same training under another id.
- **Cause.** If `max_steps` ends inside an epoch, the resumed `Trainer` makes and saves one more step. Only a run that saved nothing checked the receipt and used `--no-reactivate`.
- **Fix.** A step beyond `max_steps` is not pushed. The callback also cancels its save, which would rotate the last checkpoint away. Every push of a resumed run has `--no-reactivate`.
- **Cost.** A resumed run hashes each delta before its upload. If it repeats steps bit for bit, the push of a checkpoint that was already replaced fails with `conflict`. A run that trains further steps still pushes them after a rollback.
- **Test.** `test_a_step_beyond_max_steps_does_not_undo_a_removal` and `test_a_repetition_of_the_last_steps_does_not_undo_a_rollback` in `python/tests/test_training_restarts.py`.
