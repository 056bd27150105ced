# Many small payloads missed the bound on convergence

- **Found by:** an independent model-run test of the limits.
- **Symptom:** A node that had missed 50,000 pushes of 2 KiB converged after about 200 s. The same bytes in 390 payloads took 1 s.
- **Cause:** By `perf`, a dozen periodic passes visited every pending transfer or unsettled slot, while at most 64 transfers are active. A starting node also copied and compared all slots of a pool for each version of its peers' histories.
- **Fix:** A pass visits the transfers that have a file or a waiting request, and the next 2,048 others. The slots' and the recovery's checks visit such pages too. Indexes replace the searches for refused and replaced payloads.
  `VersionSlots` shares its buckets, as `ContributionSet` does. A pool's jobs start 40 ms further apart for each 2,048 unsettled slots, since each visits them all, and a recovery fsyncs 256 tiny payloads at once.
- **Result:** In a debug build, with a load average of 250 on 32 cores, the script's node converged after 40 s, with 29 s of CPU time. Before the jobs were spaced, one run took 68 s and another over 70 s.
  An empty node served the set after 42 s, and was ready after 58 s. A variant with restarted peers got half a core, and needed about 90 s with 47 s of CPU time. No quiet machine was measured.
- **Test:** `crates/protocol/src/transfer/tests/backlog.rs`, `a_long_backlog_spaces_the_jobs_of_pushes_but_not_that_of_a_retraction`, `a_recovery_fsyncs_a_backlog_of_tiny_blobs_in_batches`, `a_change_copies_only_its_bucket_and_the_encoding_is_that_of_a_set`, and `many_small_payloads_miss_convergence_bound`. No simulated seed has such a backlog.
- **Cost:** In a backlog, a timeout or a retry comes up to 0.4 s later for each 2,048 transfers, and with 50,000 a push is published up to 1 s later. A new or lost link, a publication and a status request still visit the whole backlog once.
