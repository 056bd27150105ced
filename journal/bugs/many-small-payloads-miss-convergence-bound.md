# Many small payloads missed the bound on convergence

- **Found by:** an independent model-run test of the limits.
- **Symptom:** A node that had missed 50,000 pushes of 2 KiB converged after about 200 s. The same bytes in 390 payloads took 1 s.
- **Cause:** By `perf`, a dozen periodic passes visited every pending transfer or unsettled slot, while at most 64 transfers are active. A starting node also copied and compared all slots of a pool for each version of its peers' histories.
- **Fix:** A pass visits the transfers that have a file or a waiting request, and the next 2,048 others. The slots' and the recovery's checks visit such pages too. Indexes replace the searches for refused and replaced payloads.
  `VersionSlots` shares its buckets, as `ContributionSet` does.
- **Test:** `crates/protocol/src/transfer/tests/backlog.rs`, `a_change_copies_only_its_bucket_and_the_encoding_is_that_of_a_set`, and `many_small_payloads_miss_convergence_bound`. No simulated seed has such a backlog.
- **Cost:** In a backlog, a timeout or a retry comes up to 0.4 s later for each 2,048 transfers. A new or lost link, a publication and a status request still visit the whole backlog once.
