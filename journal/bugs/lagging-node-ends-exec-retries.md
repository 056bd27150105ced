# A lagging node ended the retries of a failed `--exec`

- **Found by:** an independent model-run test of the fixes for writes and followers.
- **Symptom:** A server kept a retracted model until a later write.
- **Cause:** Any event with another digest ended the retries, also one whose version the follower then refused.
- **Fix:** The retries end only once the output has changed.
- **Test:** `testing/cases/bugs/lagging_node_ends_exec_retries.py`, which `scripts/test` runs.
- **Cost:** None.
