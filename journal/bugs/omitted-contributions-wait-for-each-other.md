# A node held back a contribution that a published fork had omitted

**Found by** the simulation, with seed 95030197 and `--sharing`.

**How it showed.** A fork was published without two unavailable payloads. After a heal the node held one of them, and merged a later push without it.

**Cause.** Both writes still counted as a waiting rollback, so the held one waited for the other, which had begun to arrive.

**Fix.** A version that applies the rollbacks also covers their unavailable winners. Each then enters its slot as soon as it arrives.

**Tests.** `the_unavailable_contributions_of_a_published_rollback_do_not_wait_for_each_other`, and the model of the selection.

**Cost.** Each job visits the unsettled slots once.
