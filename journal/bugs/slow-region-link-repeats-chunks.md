# Chunks crossed a slow link several times

- **Found by:** An independent model-run test of the limits that the journal and the documents admit.
- **Symptom:** At 12 Mbit/s, 36 MB did not converge in 130 s, and more than 5 times as much crossed the link.
- **Cause:** Each remote replica imported the whole payload once its record had arrived, and fixed timeouts requested queued chunks again.
- **Fix:** Replicas keep the offer's importers, and a stripe is late only relative to the rest of its blob. See [slow-paths.md](../slow-paths.md).
- **Test:** `crates/protocol/src/transfer/tests/slow_paths.rs`, and `testing/cases/bugs/slow_region_link_repeats_chunks.py`.
- **Cost:** A silent peer in another region is replaced after up to 8 s instead of 0.3 s.
