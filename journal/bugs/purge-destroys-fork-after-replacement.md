# A purge destroyed a concurrent fork whose contribution its side had replaced

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The other side's fork was in no listing after the heal, and its delta was gone.
- **Cause:** Only unobserved writes of live and inactive contributions spared a pool.
- **Fix:** Those of replaced ones do too.
- **Test:** `a_purge_spares_a_concurrent_fork_of_the_same_version` in `crates/protocol/src/write/plan/tests/concurrency.rs`.
- **Cost:** That payload is replaced, so it stays only for its retention period.
