# A deactivation across a partition kept no payload

- **Found by:** the fault scenario `slots-flapping`, which failed `inactive-is-kept` once in about 45 heavy runs.
- **Symptom:** After a heal, a contribution is `inactive`, and no node has its payload.
- **Cause:** One side has the record of a live push, but not its payload, and acknowledges a deactivation. The other side replaces the contribution,
  and evicts it once the partition has outlasted `--replaced-retention`.
- **Fix:** A deactivation, also a team-wide or a repeated one, leases the payloads that it makes inactive. If no reachable node holds one, it gives `version_gone` and names
  retraction as the alternative. Going on after a failed fetch would acknowledge the same loss.
- **Test:** `a_deactivation_and_its_repetition_lease_the_payload_and_carry_its_add` in `write/plan/tests/governance.rs`, and `testing/cases/bugs/partitioned_deactivation_keeps_no_payload.py`.
- **Cost:** A deactivation waits until [one replica](slow-or-full-replica-blocks-deactivation.md) has its payloads, and replicas read back those that they have not verified since their start. One unavailable payload
  [refuses a team's whole deactivation](lost-payload-blocks-team-deactivation.md) until the fleet is finalized.
