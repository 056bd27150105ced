# An upgraded minority accepted writes

- **Found by:** An independent model-run test of operations.
- **Symptom:** 3 of 7 upgraded nodes were cut off for 20 s, and then acknowledged writes for good. The documented downgrade deleted them.
- **Cause:** The catch-up ended while the outdated majority was unreachable, and only the readiness check counted versions afterwards.
- **Fix:** That catch-up now needs [a majority](../cold-start-majority.md). A node that is outnumbered later accepts no write, is no replica and chooses no target.
- **Test:** `a_node_that_is_outnumbered_by_outdated_peers_takes_no_part_in_writes` in `crates/protocol/src/core/staleness_tests.rs`, and `testing/cases/bugs/upgraded_minority_accepts_writes.py`.
- **Cost:** An upgrade with dead machines needs more than half of all remembered nodes before the new side serves.
- **Superseded:** [Releases now link](../upgrades.md), so this fix and its tests are deleted.
