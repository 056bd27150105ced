# Ranks with different versions push other delta

- **Found by** an independent model-run test of the clients.
- **Symptom.** Two machines pulled different versions for one FSDP run. Its push had half of another team's delta, which survived the retraction.
- **Cause.** Only rank 0 checked the parent, by its own shard and mark.
- **Fix.** Rank 0 compares [the shards and the marks of all ranks](../start-comparison.md), and every rank raises a refusal.
- **Test.** `test_every_rank_raises_the_refusal_of_a_start` in `python/tests/test_distributed_runs.py`.
- **Cost.** Each rank computes a checksum of its weights at the start, and must have the callback.
