# Failing seeds of `75134482`

The simulation found these in new seeds from 774000000, and from 775000000 with `--sharing --chains`. None reported a lost write. The product is unchanged.

## 775001363 with `--sharing --chains`: a fleet adopted just before a partition (oracle)

`Convergence`. Nine of ten nodes lost their disks. Three new ones received the hello of the survivor's fleet, and deferred its adoption until they had dialed their seeds. A partition cut them off within 0.7 s. Their first write, 28 s later, founded a second fleet, as promise 37 permits.

They listed two members from a time when those were empty. The oracle excused that only if the member was still empty when the partition began, and these had adopted the fleet 0.4 s earlier. So its operator never ran `fleet unite`. The excuse now covers the last second before a partition, and the seed passes.

Test: `a_founder_need_not_know_a_fleet_that_a_listed_node_has_adopted_just_before_a_partition`.

## 775001624 with `--sharing --chains`: a fork of a pool without its base (oracle)

`CorrectResponse`. Every node had evicted the base of a deleted pool, which was then restored. A fork of it failed with `BaseUnavailable`, which is true. The oracle's list of the writes that need a base lacked forks. It now has those with their source's base, and the seed passes.

Test: `a_fork_needs_a_lost_base_only_if_it_has_that_of_its_source`.

## 774004719: only removed and new nodes survive (simulated operator)

`Convergence`. The only node that remembered members was removed, as were all of those. So it waited for `--whole-fleet-start`, as promise 28 requires, and `/readyz` said so, with "0 of the 0 nodes". The simulated operator ignored removals. It now declares the start in that case, and the seed passes.

Test: `the_operator_declares_a_start_if_every_remembered_member_is_removed`.

## 774005994: the sole survivor of an upgrade (open)

`Convergence`. One of 19 nodes kept the only record of a fleet that was not finalized, and nodes with new disks founded a second fleet behind a partition. The survivor's lost members last ran the previous release, so `fleet unite` refuses its fleet. [The manual](../../docs/reference/fleet.md#foreign-fleets) says to add nodes to it, and to run `fleet finalize --remove`. The simulated operator has no such step, so the seed does not show whether that succeeds.

Expected failure: `a_sole_survivor_of_an_upgrade_is_united_with_the_fleet_that_replaced_its_peers`.

## 775008411 with `--sharing --chains`: an empty slot after a restore (open, partly diagnosed)

`NoSlotGap`. A pool was deleted, and restored at 66.6 s with a replacement in one slot. The node evicted the old payload at 70.1 s, when it held the successor as a chained file. At 75.3 s a fault damaged every copy of a link of that chain. Its first merge since the restore, at 110.5 s, had neither contribution.

So no node can decode the successor, and this one lacks the predecessor. The limits of promises 26 and 29 may cover that. Whether the oracle or the product is wrong was not established.

Expected failure: `seed_775008411_leaves_no_gap_in_a_slot`.

## 775006627 with `--sharing --chains`: an overloaded owner's own merge (product, open)

`NoStarvation`. The model has one stripe, a merge takes 1.5 s, and the members of a cell ask its owner for many distinct sets. The owner's own job had priority after 4 s. It then waited 3.6 s for a running derivation, and its own took 4.3 s beside the updates for its peers. The job ended after 12 s, so a change waited 14.8 s against a limit of 14 s.

A session with priority could preempt a derivation. That is a change of the owner's schedule which needs measurements, and was not attempted.

Expected failure: `an_overloaded_owner_finishes_its_own_shared_merge_in_time`.

## 773002536 with `--sharing --chains`: searches for payloads with a lost base (product, open)

`BoundedIdleTraffic`, first on `b87149b6`. An idle node sends 2,042 B/s against a limit of 2,000, while the nodes search for about 25 chained payloads whose base is lost everywhere.

Expected failure: `searches_for_payloads_with_a_lost_base_stay_within_the_idle_traffic_limit`.

## Counts, and the second reading

At the first attempt, 9,998 of the 10,000 plain seeds passed, and 9,996 of the 10,000 others. Another model read the three corrections, and ran none of them.

| Correction | Verdict |
|---|---|
| `has_joined_behind_partition` | Looser by 1 s, which is the time for which an adoption is deferred. It still needs a member that had the fleet before the partition, and now another one than the listed node |
| `needs_lost_base` | Narrow: only a fork with its source's base, and only if that base is lost, as for every other write |
| `needs_declared_start` | No check is looser. The simulated operator takes a documented step in one more state. The message "0 of the 0 nodes" is misleading |
