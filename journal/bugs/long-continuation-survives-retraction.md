# Long continuation survives retraction

- **Found by** an independent model-run test of the limits that the documents admit.
- **Symptom.** A long continuation of a merge was accepted without `--parent`, and kept other teams' deltas after their retraction.
- **Cause.** The training hides the merge's noise.
- **Fix.** The version's digest in the config decides before the statistic does. See [the design](../pushing-what-was-trained.md#the-parent).
- **Test.** `test_refuses_a_continuation_without_its_parent` in `python/tests/test_parents.py`.
- **Cost.** A pulled config differs from the pool's by one key.
