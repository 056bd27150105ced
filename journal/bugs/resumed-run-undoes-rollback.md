# Resumed run undoes rollback

- **Found by** an independent model-run test of the clients.
- **Symptom.** A job was killed before its last push. The team pushed that checkpoint from the command line, an admin rolled it back, and the requeued job made it live again.
- **Cause.** The callback recognized an earlier push by its label, its slot and the clock.
- **Fix.** It pushes with `--no-reactivate`, which refuses a contribution id that is inactive or replaced. The slot's head is read before that check, so a later removal makes the push fail too.
- **Test.** `test_a_restart_does_not_undo_the_rollback_of_a_push_without_its_label` in `python/tests/test_training_restarts.py`.
- **Cost.** That one push hashes its delta before the upload.
