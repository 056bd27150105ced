# A first version had a part of a rollback's deactivations

**Found by** the simulation (`AtomicRollback`).

**How it showed.** A node stored a rollback during its catch-up. Before its first version, a second rollback arrived whose payload it lacked, which delays both.
The slots that the version from before the start had went back to their contributions, while a slot that it lacked stayed empty.

**Cause.** A first version waited for the contributions that a rollback had selected at the start, but not for its deactivations.

**Fix.** It waits for both. The empty slot cannot go back instead, since the node may have published its deactivation before the start.

**Cost.** In this case the first version waits until the second rollback's payload arrives or is unavailable.
If the disk refuses that payload, the node still publishes without the rollbacks, and such a slot stays empty.

**Test.** `a_first_version_has_the_deactivations_of_a_rollback_that_was_stored_at_the_start`.
