# A heal brings payloads into a small region more than once (open)

- **Found by:** the fault scenario `region-traffic`.
- **Symptom:** With 2 regions of 4 nodes, 12 payloads of 2 MB entered the other region 1.66 times after a heal, and 1.00 times without a partition.
- **Cause:** Not diagnosed.
- **Fix:** None has been tried.
- **Test:** `mergemesh-faults run region-traffic`, whose limit is 1.5. It is not in the quick suite.
