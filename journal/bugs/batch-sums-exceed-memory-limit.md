# Batches of tiles exceeded a node's memory

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** With 32 merge threads and wide adapters, nodes under a memory limit aborted.
- **Cause:** Each thread took up to 32 MiB of sums, outside every budget.
- **Fix:** The threads of a merge share a quarter of `--merge-memory`, or 128 MiB.
- **Test:** `testing/cases/bugs/batch_sums_exceed_memory_limit.py`.
- **Cost:** With many threads and little memory, batches are shorter, so wide factors are decoded more often.
