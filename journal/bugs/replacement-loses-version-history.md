# Replacing the nodes lost every earlier version

- **Found by:** an independent model-run test of earlier tests' leads.
- **Symptom:** After the documented replacement of each node, digests and lockfiles gave `version_not_found`.
- **Cause:** Only the node that published a version had its manifest.
- **Fix:** A starting node copies its peers' manifests before it is ready, and a stopping node lets a peer copy its own. See [the
  design](../durable-history.md).
- **Test:** Both tests in `crates/cli/tests/system/history_copies.rs`.
- **Cost:** As in the design.
