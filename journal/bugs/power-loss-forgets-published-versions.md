# A power loss removed published versions from the history

- **Found by:** an independent model-run test of the limits that the journal and the documents admitted.
- **Symptom:** A lockfile gave `version_not_found` on every node, and sequence numbers were used again.
- **Cause:** The history was appended after the publication, and never fsynced.
- **Fix:** A merge fsyncs its entry before it reports its result. See [the design](../durable-history.md).
- **Test:** `an_unconfirmed_version_is_hidden_and_replaced_but_survives_a_restart` in `crates/store`, and
  `testing/cases/bugs/power_loss_forgets_published_versions.py`, which `scripts/test` runs.
- **Cost:** One fsync in the latency of each version. A node that cannot write its history publishes nothing.
