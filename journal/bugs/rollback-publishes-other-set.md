# A rollback was published as another set

**Found by** an independent model-run test of the limits that the journal and the documents admit.

**How it showed.** A node that was still fetching one of the target's payloads published the rollback without it.

**Cause.** A rollback has no write for a slot that already selects its target's contribution, and `blocks_rollback` saw only the written slots.

**Fix.** A rollback also waits for each winner whose payload was missing when it arrived, until that is held, unavailable or replaced. Later writes do not extend the wait.
The cost is that a rollback waits for transfers that were running, also for a concurrent push that is not in its target.

**Tests.** `a_rollback_is_published_only_with_the_earlier_writes_that_its_target_has`, `every_short_history_gives_the_versions_of_the_model`, and the script `rollback_publishes_other_set`.
