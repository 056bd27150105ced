# Seven seeds of `cee5befa` failed

- **Found by:** the simulation, in 10,000 seeds from 184000000, and 10,000 from 185000000 with `--sharing`.
- **Test:** `the_seeds_of_fixed_bugs_keep_every_promise` in `testing/sim/tests/seeds.rs`, and those under [Fixes](#fixes).
- **Method:** Each cause is read from the trace and the source. No commit was bisected.
  "The earlier build" is `83ade6d6`. It passes 184005438, 184005931, 184006729 and 184006787,
  which proves little, since any change can alter a seed's schedule.

| Seed | Wrong | Cause |
|---|---|---|
| 184005272 | Product | `Convergence`, `NewInStoppedFleet`. At 9.7 s node2 reports to the wiped node0 that it remembers the fleet. At 13.9 s it restarts with the same node id on an old disk without members, and reports no remembering id. `ColdStart::merge_report` (`crates/protocol/src/records/cold_start.rs`) only adds to `remembering_ids`, so node0 keeps the id and spreads it, to node2 too. `check_majority` then waits for a node that is new itself, and none of the 3 nodes catches up. Inferred: `--whole-fleet-start` ends the wait. **Not introduced in `83ade6d6..cee5befa`:** the earlier build fails with the same message. |
| 184006729 | Product | `Convergence`, `Recovering`. Three waits of `UNAVAILABLE_TIMEOUT` (20 s) run in sequence after the faults end at 515.6 s. node1 publishes two pools at 534.7 s and the third at 554.9 s (inferred: after the timeouts of 288d11330933 and 087ee461a05d). Its backfill starts only then. node9 lists f0a6e78b38df with an age of 20.25 s, although `replaced_period` is 20 s, and deletes it 0.1 s later. node1 has just deleted its own copy. `Collector::start_fetching` (`crates/protocol/src/blobs/backfill.rs`) does not compare the age with the period, so node1 requests the blob from 555.2 s on, and `prune_backfill` waits for its absence. Inferred: the node would be ready within a second after the limit. **Not introduced (inferred):** the range does not change that file. |
| 184005438 | Product | `NoSlotGap`. node12 serves 07bc61468618 as a plain push. After a partition, it stores in one batch a write that selects it in `team1/slot1`, its replacement by e1ef60633669, whose payload is missing, and its `Keep`. The next job has neither. Rule 3 of `docs/reference/slots.md` keeps a deactivated predecessor while the node serves it and the winner may arrive. Inferred: `Slots::update_slot` (`crates/protocol/src/publish/slots/mod.rs`) applies that rule only to the slot's own `published` value, which is empty here, so `get_state_in_slot` returns `Retracted`. **Not introduced (inferred):** the range does not change `publish/slots`, and the condition that `0d531c23` narrowed in the oracle does not decide this case. |
| 184006787 | Oracle | `SafeEviction`. node3 restarts at 85.2 s, and stores its pool's deletion before it has caught up, with no `RemovePool` effect. The pool is restored at 88.4 s, after the catch-up, so its publisher has no `old_snapshot_expiry`, and the replaced payload is evicted at 92.1 s. The real driver deletes the snapshots of deleted pools after the catch-up (`maintain_pool_files` in `crates/node/src/driver/mod.rs`). The simulated one (`testing/sim/src/driver/merger.rs`) has no such step, so `check_replaced_eviction` (`testing/sim/src/oracle/replacements.rs`) still sees the snapshot of 57.7 s. **Not introduced (inferred):** the check and the condition of `old_snapshot_expiry` are older. |
| 184005931, 185008411 | Product | `BoundedIdleTraffic`, 2,364 and 2,727 B/s for a limit of 2,000. Cloned directories leave 3 node ids: 8 of 11 and 9 of 12 nodes share one. Several nodes dial the same 4 or 5 live members about every 3 s. In 184005931, the new links reach all 3 ids, and the dialers close such links and dial again. Inferred: their overlay neighbors have fewer than 3 ids, so `Overlay::probe_for_quorum` (`crates/protocol/src/peers/overlay.rs`) dials, and nothing retains the links that complete the quorum beyond `LINK_IDLE_TIMEOUT`. **Introduced by `26d44d1e` (inferred from its diff):** the function dialed only members that were down. `4752fe8c` reacts only to links of 10 s or more. |
| 185009895 | Oracle | `SlotOrder`. node14 serves 90db6c807fcc in `team1/slot1`, and e2afa1aeb57d, which team0 has pushed to its `slot0`. At 127.67 s it stores the retraction of e2afa1aeb57d, and a write that selects it in `team1/slot1`. The deferring job drops e2afa1aeb57d and keeps 90db6c807fcc. A third write then selects a missing payload, so the next job keeps 90db6c807fcc by rule 3: no version had its successor in that slot, or the slot empty. Inferred: `check_deferring_job` (`testing/sim/src/oracle/slot_versions.rs`) advances the history of every slot whose winner is the removed id, even if the job keeps that slot's predecessor. **Not introduced (inferred):** the range does not change that function. |

## Fixes

Three of 10,000 further seeds failed on `d9e2014f`: 908277212, 908272443 and 908278943.

- **184005438 and 908277212** have one cause. A slot now also counts a contribution as served if the last version has it and no other slot has published it (`Slots::is_served_by`).
  "The last version has it" alone would keep a contribution that its other slot has deactivated, or a cancelled winner, until a later push arrives. `publish/slots/tests.rs` has a test for each,
  and `a_plain_push_that_is_moved_replaced_and_deactivated_at_once_stays_until_its_successor_is_held`.
- **184006787:** The simulated driver deletes the snapshots of deleted pools after its catch-up.
- **185009895:** The oracle does not advance a slot's history past a value that the deferring job keeps.
- **184006729:** `prune_backfill` drops a listed blob once its age reaches its period (`a_backfill_waits_for_a_listed_blob_only_until_its_period_ends`).
  The table's inference was wrong in one point: the first wait was the catch-up, and only the second the timeout of 087ee461a05d.
- **184005272:** A node withdraws a report of remembered members that its disk has lost (`ColdStart::correct_own_report`).
- **184005931 and 185008411:** A node keeps the links that its quorum needs. 908272443 and 908278943 also exceeded the idle traffic, and now pass.

In 2,400 further runs with lost payloads, partitions and many writes to slots, `NoSlotGap` failed once, wrongly. A node stored a winner's cancellation, its retraction and a
later push at once, and the oracle demanded a predecessor from before that deactivation. It now treats a cancelled winner like a deactivated one.
