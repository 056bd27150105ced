# A starting node accepted a revoked token

- **Found by:** An independent model-run test of the limits that the journal and documents admit.
- **Symptom:** Before its catch-up, a node gave its status and metrics to a revoked token, and payloads too if the issuer's clock was fast.
- **Cause:** A token that seemed newer than the process was exempt from the catch-up, and so were the diagnostic paths.
- **Fix:** No token is exempt, so no clock decides.
- **Open:** The status, the metrics and `HEAD` of a payload still answer. Such a node cannot tell a revoked token from any other, so refusing would hide
  it from Prometheus and from its operator while it cannot catch up, as for half of an upgrade.
- **Test:** `serves_only_diagnostics_until_it_has_caught_up` in `crates/cli/tests/system/tokens.rs`. `testing/cases/bugs/starting_node_accepts_revoked_token.py` shows the open part.
- **Cost:** A node without peers no longer gives its payloads to a new token.
