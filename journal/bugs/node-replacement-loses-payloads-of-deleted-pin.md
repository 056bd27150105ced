# A deleted pool's channel could not be rolled back after a replacement

- **Found by:** an independent model-run test of the core.
- **Symptom:** After the replacement of every node, `pool restore` gave `version_gone`, and after `--allow-missing` so did `rollback production`.
- **Cause and fix:** Those of [the same find in the operator's tools](replacement-drops-pinned-payloads-of-deleted-pool.md), which also names the test.
