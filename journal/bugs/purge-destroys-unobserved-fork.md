# A purge destroyed a concurrent fork

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** Both sides of a partition forked one version under one name, and one side purged its fork. After the heal the other fork and
  its payloads were gone.
- **Cause:** A fork's stagings keep their source's timestamps, so both forks had identical records, which the purge had observed.
- **Fix:** Those records end with the fork's own time.
- **Test:** `a_purge_spares_a_concurrent_fork_of_the_same_version` in `crates/protocol/src/write/plan/tests/concurrency.rs`.
- **Cost:** 6 bytes for each contribution. Two such forks store their stagings twice.
