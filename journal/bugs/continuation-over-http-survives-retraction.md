# Continuation over HTTP survives retraction

- **Found by** an independent model-run test of the limits that the documents admit.
- **Symptom.** A continuation minus the base was accepted as a delta, and kept other teams' deltas after their retraction.
- **Cause.** Only the command line asked for the parent, and only for a checkpoint.
- **Fix.** The node compares each uploaded delta with the versions that were downloaded from it, and refuses one that has a merge's noise. A delta has no config, so this remains a statistic. See [the design](../pushing-what-was-trained.md#the-parent).
- **Test.** `test_a_node_refuses_a_delta_that_contains_a_downloaded_version` in `python/tests/test_parents.py`.
- **Cost.** In a pool with downloads, the acknowledgement of a delta waits for samples of 65,536 values from it and from the base. That time was not measured.
