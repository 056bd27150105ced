# A stop before the catch-up handed over no pinned payload

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The only holder of a channel's replaced payloads exited in 0.4 s without a warning. After its replacement, the rollback gave `version_gone`.
- **Cause:** A node read its manifests only after its catch-up, and the handover dropped every payload that no read manifest had.
- **Fix:** A stopping node reads its manifests at once, and owes every payload that an existing pool's missing or unread manifest may have. A peer confirms by the same rule. Those of a deleted pool are not owed, with or without the manifest.
- **Cost:** A node that lacks a manifest which its peers have can use the whole timeout of the handover, and then warns.
- **Test:** `a_node_that_stops_before_its_catch_up_owes_the_payloads_that_a_manifest_may_have`.
