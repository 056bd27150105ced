# Two fleets in one Prometheus raised `FleetDisagrees`

- **Found by:** a lead of an independent model-run test.
- **Symptom:** The alert fired for two healthy fleets, and one fleet's channel hid the other's `ChannelRollbackLost`.
- **Cause:** Both rules compared all scraped nodes.
- **Fix:** Nodes export an id that is derived from the cluster key, and the rules group by it. It is a series of its own, so the others keep their labels.
- **Test:** The last two cases of `deploy/alerts.test.yml`.
- **Cost:** Three recording rules.
