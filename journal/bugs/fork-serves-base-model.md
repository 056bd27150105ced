# A fork served the base model

**Found by** an independent model-run test of client histories.

**How it showed.** After a long partition, a node served the empty set as a fork's `latest`.

**Cause.** `plan_fork` relied on the creation being stored last, but anti-entropy keeps no order.

**Fix.** The creation names the fork's batch, and the first version waits for it and its payloads. [partial-writes.md](../partial-writes.md) has the design and the costs.

**Tests.** `a_fork_whose_creation_arrives_first_has_no_version_without_its_contributions`, the simulation's `AtomicRollback`, and the script `fork_serves_base_model`.
