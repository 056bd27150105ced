# A delayed deletion undid a duplicate creation

- **Found by:** reading the code of [the fix for repeated pins and restores](delayed-write-undoes-repeated-pin-or-restore.md).
- **Symptom:** A buffered `pool delete` took effect after a `pool create` of the existing pool had succeeded.
- **Cause:** A duplicate creation stored nothing, so the head that the deletion named stayed current.
- **Fix:** A duplicate creation or fork stores a `RepeatCreation`, record kind 28, whose sequence is part of the pool's head. The deletion or purge of an existing pool needs the current head, if it names one.
- **Options:** A `RestorePool` would raise the revision that clients see, and undo a purge on the other side of a partition. A second `CreatePool` would have to be listed by each purge, which holds 128.
- **Cost:** About 80 bytes for each such command, and a finalized fleet. Across a partition the deletion still wins, and `pool restore` undoes it.
- **Test:** `no_delayed_deletion_undoes_a_duplicate_creation`.
