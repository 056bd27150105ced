# A starting node accepted a revoked token

- **Found by:** An independent model-run test of the limits that the journal and documents admit.
- **Symptom:** Before its catch-up, a node gave its status and metrics to a revoked token, and payloads too if the issuer's clock was fast.
- **Cause:** A token that seemed newer than the process was exempt from the catch-up, and so were the diagnostic paths.
- **Fix:** Such a node cannot tell a revoked token from any other, so a token gets only what anyone gets from `/readyz`. Each error has that
  cause, and `/metrics` has only `mergemesh_ready 0`, so that Prometheus still tells a starting node from a dead one.
- **Test:** `serves_only_its_readiness_until_it_has_caught_up` in `crates/cli/tests/system/tokens.rs`, and the script of this name.
- **Cost:** A node that has not caught up shows no id, counters or free space, and gives no payloads. Fault tests must prove that a stale node
  has its old data, and so set `MERGEMESH_EARLY_DIAGNOSTICS`.
