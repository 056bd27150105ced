# Concurrent diffs exhausted a node's memory

- **Found by:** a lead of an independent model-run test.
- **Symptom:** 120 requests for a diff of 20,000 contributions took 1.1 GB. As many for old models, manifests, logs or pages took under 200 MB.
- **Cause:** The limit counted listings, whatever their size. All diffs were computed at once, and each response stayed until its client read it.
- **Fix:** A team's diffs are computed one at a time, and all large buffered responses of reads share a budget of bytes. The peak is 300 MB.
- **Test:** The test in `crates/http/src/response_memory.rs`, and `testing/cases/bugs/version_reads_exhaust_memory.py`.
- **Cost:** A diff waits for its team's earlier ones. A team with 128 MiB of unread responses gets `overloaded`.
