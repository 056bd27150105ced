# Offline merge rejects second round

- **Found by** an independent model-run test of inputs.
- **Symptom.** `merge --lockfile` could not reproduce a version with a contribution that was pushed with `--parent`.
- **Cause.** `merge` subtracted only the base.
- **Fix.** `merge --parent PATH` converts each input against that parent too, and the lockfile's hashes select the result. See [the design](../pushing-what-was-trained.md#the-parent).
- **Test.** `test_the_offline_merge_reproduces_a_second_round` in `python/tests/test_parents.py`.
- **Cost.** An input without the digest in its config is converted once for each parent.
