# A member with a slow link abandoned a retraction's job again and again

- **Found by:** an independent model-run test of shared merges.
- **How it showed:** With a link of 2 MB/s and a push every second, a member served a retracted contribution for up to 20 s and 8 jobs. `3e43869e` took at most 2 jobs.
- **Cause:** Since `7d8514ce`, a job whose wait for peers had ended was cancelled for each newer cut, for up to 30 s. The link was the limit, so the next job missed its deadline too.
- **Fix:** A job with a retraction is abandoned only if no job has been since the last version, which was the rule of `3e43869e` for every job.
- **Test:** `a_job_with_a_retraction_is_abandoned_at_most_once_for_each_version` in `crates/protocol/src/publish/cuts/tests.rs`, and the script `slow_member_abandons_retraction_jobs`.
- **Cost:** If the owners refuse the second job too, the member computes it alone, although a newer cut might have been faster. Jobs with only pushes are still [abandoned repeatedly](../slow-members.md).
- **Not measured:** the time with a release build. A debug build took 1 or 2 jobs and 10 to 22 s, most of it in the last job's fallback. Before the fix, two single jobs of a release build took 8 and 12 s, against 4 to 6 s for `3e43869e`; that cause is unknown.
