# Continuation from other node survives retraction

- **Found by** an independent model-run test of the limits that the documents admit.
- **Symptom.** A continuation of a version that was pulled from another node, and then ended by a retraction, brought the retracted deltas back.
- **Cause.** A node has samples only of its own downloads and of the version that it serves.
- **Fix.** The version's digest in the config decides before the statistic does. A version that is gone is refused. See [the design](../pushing-what-was-trained.md#the-parent).
- **Test.** `test_refuses_a_continuation_without_its_parent` in `python/tests/test_parents.py`.
- **Cost.** A pulled config differs from the pool's by one key.
