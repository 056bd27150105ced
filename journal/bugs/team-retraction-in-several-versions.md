# A team's retraction took several versions

**Found by** an independent model-run test of client histories.

**How it showed.** After a heal, a node published versions with a part of a retracted team's contributions.

**Cause.** Single retractions arrived before the batch that deselects all of them.

**Fix.** Each retraction names that batch, and the node waits for it. [partial-writes.md](../partial-writes.md) has the design and the costs.

**Tests.** `a_team_retraction_is_one_version_and_withdraws_the_previous_one_while_it_is_incomplete`, `the_wait_for_a_lost_batch_ends_once_no_records_are_being_fetched`, and the script `team_retraction_in_several_versions`.
