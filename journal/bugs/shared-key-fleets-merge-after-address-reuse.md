# Two fleets with one key merge when an address is reused

**Fixed** by [a fleet identity](../fleet-identity.md). The analysis below had concluded, wrongly, that no rule could do that.

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Staging started a node at an address that production had left. Production's pool got staging's deltas, and staging's retraction removed
  production's contribution for good. A backup that is started on spare machines, with its own seeds, also joins the fleet and retracts there.
- **Cause:** The cluster key was a fleet's only identity, also in 1060378, whose manual creates it once and whose tokens are valid on every node with it.
  Nodes dial the members that they remember, and accept any node with the key there. The manual of this release had wrongly presented a shared key as supported.
- **First change:** The manual required a key for each fleet and each test of a backup. With a new key, the backup served its data and left the fleet unchanged.
- **Test:** The script `shared_key_fleets_merge_after_address_reuse`, and `testing/sim/src/fleet_identity_tests.rs`.

## Why no rule seemed to separate them

None of these rules was built. The three histories were run on real nodes, and each ended in one fleet.

| Rule | Counterexample |
|---|---|
| Refuse a running fleet that shares no member and no record, or has another generated fleet id | A region of one fleet is wiped and restarted during a partition, and acknowledges a push. It then shares nothing with the rest. If its seeds in other regions are dead, only the dials to its remembered addresses heal the fleet. The rule would split it for good |
| The same | Production dials staging's empty node before that reaches its seeds. It is then equal to a replaced node and joins production. Its seeds would have to be refused, and it would serve staging's clients from production |
| Accept only known node ids at a remembered address, or compare the seeds | The wiped region has new ids, and seeds may be host names that differ by region. A reused seed address equals a wiped seed. A backup has a known id and the same records, like a restored node at a new address |

In each pair of histories, only the operator's intent differs. It needs a setting that differs between fleets, and the key is such a setting. So are the seeds of an empty node, and an admin can state the rest with `fleet unite`.
