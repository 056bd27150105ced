# A rebase spent the reserve, and blocked a retraction

- **Found by:** An independent model-run test of storage.
- **Symptom:** On full disks, the rebase for a retracted link took 13 MB of the reserve and freed 6 MB. The next retraction had no room for its model, and every node stopped serving the pool.
- **Cause:** A rebase borrowed from the reserve without a limit, although a channel kept the chain's largest link.
- **Fix:** `Effect::RebaseFile` has `max_loan_size`: the size of the old file and of the links that nothing else keeps.
- **Test:** `a_rebase_on_a_full_disk_borrows_no_more_than_it_frees` in `testing/sim/src/chain_tests.rs`, and the script of this name.
- **Cost:** Such a node keeps the retracted link until it has space, and raises `MergemeshRetractedLinkKept`.
