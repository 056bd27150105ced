# An upgrade split a rollback of the earlier release

**Found by** an independent model-run test of the others' leads.

**How it showed.** Upgraded nodes published a rollback that e6447fa had acknowledged in parts, with a set that the pool never had.

**Cause.** Only a tag in the write id marked a rollback, and e6447fa does not write it.

**Fix.** A batch is also a rollback if it selects a contribution without raising `major`, which no other write of any release does. One that only deselects needs no payload.
This costs 32 bytes of memory for each such rollback.

**Tests.** `a_rollback_without_a_tag_in_its_write_id_is_published_together`, and the script `upgrade_splits_earlier_rollback`.
