# The upgrade script stopped every serving node

- **Found by** an independent model-run test of operations.
- **Symptom.** With 4 nodes in 2 regions, no node served for 6 s.
- **Cause.** A starting node reported outdated peers once the nearest had answered, before it had reached the upgraded ones. The script continues at that report.
- **Fix.** The report needs the outdated peers to outnumber the upgraded ones together with those that have not answered yet.
- **Test.** `a_starting_node_reports_outdated_peers_only_once_they_are_a_certain_majority`.
- **Cost.** Each step of the first half of an upgrade waits for dials to half of the fleet.
- **Superseded:** [Releases now link](../upgrades.md), so this fix and its tests are deleted.
