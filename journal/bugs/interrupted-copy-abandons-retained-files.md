# A reboot of the only holder ended the copies of retained files

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Empty nodes became ready without a deleted pool's files, showed nothing pending, and fetched none once the survivor was back. Replacing it lost the pool.
- **Cause:** The backfill dropped a blob for good after one search that left out the members that were down, or after one refusal by the disk.
- **Fix:** Such a copy is deferred, counts as pending, and resumes. [The design](../deferred-copies.md) has the costs.
- **Test:** `a_copy_without_a_reachable_holder_resumes_when_a_member_returns`, `a_deferred_copy_ends_with_its_period_or_once_every_member_has_answered` and `a_copy_that_the_disk_has_refused_resumes_once_it_has_space`.
