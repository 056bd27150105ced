# A restart forgot the latest slots of a digest

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** A plain push was moved to a slot, and a node stopped before the next version. After a rollback to that digest through it, the run's next checkpoint did not replace the first, and every node served both.
- **Cause:** A write that changes slots and not the set starts no merge. Only [the next version's frame](../version-slots.md) stores it, and the restarted node took the logged slots for the last ones.
- **Fix:** The first frame after a start amends the previous version to the slots that both have. The other contributions' slots are unknown, as are all those of a log's last frame, also in a copy.
  One that has had only one slot gets it. Otherwise the node asks its peers, and only a peer without such a gap answers. If none does, the records decide or the command gives `conflict`.
  The frames keep their format. A file for the amendments would not cover a crash before its fsync, or a move while the node is down.
- **Cost:** A fleet query for such a digest. If every node that published it has restarted before the next version, the rules for a version of an earlier release apply to the contributions that this next version changed.
  Frames that 3e43869e wrote after a restart still have the earlier slots.
- **Test:** `a_restart_leaves_only_the_slots_that_the_next_version_confirms` in `crates/store/src/version_log.rs`, and `restart_forgets_slots_of_digest`.
