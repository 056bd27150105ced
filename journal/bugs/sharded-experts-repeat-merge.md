# Sharded experts repeat merge

- **Found by** an independent model-run test of the clients.
- **Symptom.** An FSDP run took a version for the base if only its experts, or rows outside rank 0's shard, had changed. That delta counted twice.
- **Cause.** The tensors that rank 0 could not compare counted as equal.
- **Fix.** Equality needs [every saved element, on every rank](../start-comparison.md).
- **Test.** `test_a_partial_comparison_with_the_base_does_not_override_the_mark` in `python/tests/test_distributed_runs.py`.
- **Cost.** A run with sharded fused experts from the base is checked by the node, so it needs `parent="base"` once another team has a retraction.
