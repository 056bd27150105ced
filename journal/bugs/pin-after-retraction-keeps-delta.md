# A pin after a retraction kept the retracted delta

- **Found by:** an independent model-run test of the core.
- **Symptom:** Pinning `latest` right after an acknowledged retraction pinned the version from before it.
- **Cause:** `latest` was resolved while the node's merge was still running.
- **Fix:** A write that names `latest` first waits until the node serves the acknowledged writes; see
  [synchronized-answers.md](../synchronized-answers.md).
- **Test:** The script `pin_after_retraction_keeps_delta`.
- **Cost:** The pin waits for one merge.
