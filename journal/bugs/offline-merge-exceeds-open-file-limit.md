# Offline merge exceeds open file limit

- **Found by** an independent model-run test of the clients.
- **Symptom.** `merge --checkpoint` failed at about 1,000 inputs, with advice about the cache directory.
- **Cause.** Each converted input is an unnamed file that stays open, and the soft limit was not raised.
- **Fix.** `merge` raises the limit to the hard one, and names that limit in its error. Named files would leave gigabytes behind after a kill.
- **Test.** `test_merges_more_checkpoints_than_the_soft_limit_of_open_files` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** The hard limit still bounds the number of converted inputs.
