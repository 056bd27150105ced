# A deactivation across a partition keeps no payload (open)

- **Found by:** the fault scenario `slots-flapping`, which failed `inactive-is-kept` once in about 45 heavy runs.
- **Symptom:** After a heal, a contribution is `inactive`, and no node has its payload.
- **Cause:** One side has the record of a live push, but not its payload, and acknowledges a deactivation. The other side replaces the contribution,
  and evicts it once the partition has outlasted `--replaced-retention`.
- **Fix:** None has been tried. Leasing the payload would refuse the deactivation of every contribution whose payload is unavailable.
- **Test:** `testing/cases/bugs/partitioned_deactivation_keeps_no_payload.py`, which is expected to fail.
