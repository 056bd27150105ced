# A node that the upgrade had missed raised no lasting alert

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The node stayed ready and served a retracted contribution. Only its `MembersDown` warning fired, for a day.
- **Cause:** `FleetDisagrees` [compares the nodes of one fleet](two-fleets-raise-disagreement.md), and a node of 1060378 exports no fleet id.
- **Fix:** `NodeNotUpgraded` fires for a node without a fleet id that sees fewer members than a node with one.
- **Test:** Two cases of `NodeNotUpgraded` in `deploy/alerts.test.yml`, and the script `node_left_on_previous_release_raises_no_alert`.
- **Cost:** It also fires if an upgrade's second half takes over 10 minutes, and for a smaller fleet of an earlier release in the same Prometheus.
- **Superseded:** [Releases now link](../upgrades.md), so this fix and its tests are deleted.
