# One team's listings stalled the writes of others

**Found by** an independent model-run test of write semantics.

**How it showed.** While 100 clients listed pages of 10,000 contributions, another team's pushes took over 5 s or were refused.

**Cause.** Each page was built under one hold of the state's lock, and all of a team's listings competed for that lock and for the threads.

**Fix.** A page is built in batches of 256 entries. Each account runs one read of several batches at a time, which covers diffs, logs and team plans
too. A rollback's plan and a listing of pins need one state, so the account's next read waits for as long as they have held the lock.

**Tests.** `a_read_does_not_wait_for_the_backlog_of_another_team` and `a_team_leaves_the_lock_free_between_its_long_reads`.

**Cost.** A team's large reads at one node are sequential. The entries of a page may be from different moments, as those of two pages were already.
