# A wait for peers delayed the withdrawal of a retracted version

- **Found by:** the simulation, with seed 130002107 and `--sharing` on `437b604`.
- **Symptom:** A node whose merges were cancelled repeatedly served a retracted contribution for 15 s, with merges of 1.5 s.
- **Cause:** The withdrawal follows after 3 s plus two merges, and the last job stood for a merge. That was a shared one of 5.4 s, which had waited for
  silent peers before its fallback.
- **Fix:** A shared merge counts as at most the estimate of a local one. The oracle requires the same. Checking the timeout at each tick was rejected: it
  leaves the timeout too long, and one slow merge after a retraction would take every node out of service.
- **Test:** `the_wait_of_a_shared_merge_does_not_delay_the_withdrawal_of_an_outpaced_pool`.
- **Cost:** Such a node is unready earlier.
