# After a union, no node copied the other fleet's retained files

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A restored node was united with a new fleet, and later replaced. `pool restore` of its deleted pool then gave `version_gone`.
- **Cause:** Only a start copied retained files and the version history.
- **Fix:** A node repeats those copies once it has stored the other fleet's records. It recognizes them by a second finalization of one version, or by the record that names an unfinalized fleet.
  The union's own record would be too early, since the fleets may link much later. The records' catch-up is not repeated: with every node starting at once, two running fleets would stop serving.
- **Cost:** All nodes are unready while they copy, and still answer requests.
- **Test:** `nodes_copy_the_retained_payloads_of_a_united_fleet`, and the system test `fleet_identity` for the history.
