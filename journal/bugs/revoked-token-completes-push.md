# A revoked token completed a push

- **Found by:** an independent model-run test of operations.
- **Symptom:** A push whose upload had ended was acknowledged seconds after its token's revocation, and after the operator had searched for
  that token's contributions.
- **Cause:** Only the request's bodies watched for a revocation.
- **Fix:** A write carries its token to the coordinator, which ends it with `unauthenticated` if a revocation arrives before phase two.
- **Test:** `a_revocation_stops_its_token_s_write_only_in_phase_one` in `crates/protocol/src/write/tests/guards.rs`.
- **Cost:** None.
