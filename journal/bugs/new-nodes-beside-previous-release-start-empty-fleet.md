# Empty nodes started a fleet of their own beside the previous release

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** 3 new nodes with 2 seeds among 6 nodes of 1060378 were ready after 6 s. They denied that the pools exist, and accepted a revoked token.
- **Cause:** The version survey counts the outdated nodes whose addresses it knows. An empty node knows only its seeds, so the new nodes seemed to be the majority.
- **Fix:** A new node ends no cold start once an outdated peer has answered it or another new node, until this release runs at that address. It then waits for that node
  if its disk lists members, as before. Upgraded nodes ignore these reports, so a node that is left behind does not stop them, and the new nodes follow them.
- **Test:** `new_nodes_start_no_fleet_beside_an_outdated_peer` in `crates/protocol/src/core/staleness_tests.rs`.
- **Cost:** A list in the start report. If an old fleet is discarded after new nodes have heard it, one of them needs `--whole-fleet-start`.
