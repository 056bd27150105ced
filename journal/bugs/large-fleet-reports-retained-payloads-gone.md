# Writes in a large fleet got a false `version_gone`

**Found by** an independent model-run test of large fleets.

**How it showed.** After a fleet had grown from 3 nodes to 600, a third of the rollbacks, activations and restores failed for a payload that the first 3 held.

**Cause.** `find_gone_blobs` took 7 s without an offer from the node's neighbors, and a few random members, for the fleet's answer.

**Fix.** The node searches the fleet and connects to a holder. `version_gone` needs a complete search; see [missing-payloads.md](../missing-payloads.md) for the costs.

**Tests.** `the_only_holder_among_600_members_is_dialed`, `a_silent_member_is_dialed_and_prevents_every_conclusion`, the simulation's `CorrectResponse`,
and the script `large_fleet_reports_retained_payloads_gone`.
