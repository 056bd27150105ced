# A purge kept replaced payloads

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** After a purge beside a concurrent push, replaced payloads stayed for their retention period, and a restore published one.
- **Cause:** A purge named only the records of live and inactive contributions, and freed no other payload once it had spared a write.
- **Fix:** It names those of replaced contributions too, and frees each payload whose records it has all observed. The oracle excuses only
  those evictions, and requires them.
- **Test:** `a_purge_that_spares_a_push_frees_the_replaced_payloads_that_it_has_observed` in
  `crates/protocol/src/write/plan/tests/concurrency.rs`.
- **Cost:** 16 bytes in a purge's records for each replaced contribution.
