# A restart forgets the latest slots of a digest (open)

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** A plain push was moved to a slot, and a node stopped before the next version. After a rollback to that digest through it, the run's next checkpoint did not replace the first, and every node served both.
- **Cause:** A write that changes slots and not the set starts no merge. Only [the next version's frame](../version-slots.md) stores it, and the restarted node no longer knows it.
- **Possible fix:** A frame that only amends the slots of the last version. 3e43869e must still read the history, so it needs a file of its own, and a node that stops before that fsync must ask its peers. Not built.
- **Test:** `restart_forgets_slots_of_digest`, an expected failure.
