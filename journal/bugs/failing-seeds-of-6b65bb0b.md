# Failing seeds of 6b65bb0b

Of the 1,500 seeds from 982000000, 2 fail. Of the 1,000 from 982500000 with `--sharing --chains`, 2 fail. The table also has other seeds of the commits since 3e43869e.
Any change of the protocol reshuffles them. So the corrections of the first three rows were applied to 6b65bb0b, where their seeds then passed. The other seeds were not reproduced.

| Seed | Commit | Check | Cause and fix |
|---|---|---|---|
| 982500990 | 6b65bb0b | `Convergence` | The operator. A founder had met two nodes while all were empty, and those adopted the first fleet behind a partition. The oracle took their member entries for knowledge of that fleet, so nobody united the two. `must_know_fleet` now excludes such a node; see `a_founder_need_not_know_a_fleet_that_a_listed_node_has_adopted_behind_a_partition` and the test after it. A first version also excluded a node that had founded its fleet behind the partition, which two tests of sides that must heal reported |
| 982000651, 982000656 | 6b65bb0b | `NoLeak` | The oracle lacked the [longer period for a missing manifest](../deferred-copies.md) until 0df5b06f |
| 982500274 | 6b65bb0b | `AtomicRollback` | The oracle, as in [seed 962009980](failing-seeds-of-3e43869e.md) |
| 981000822, 977002040 | Before 269f895f; 029b954a | `NoLeak` | Probably as 982000651 |
| 977000162 | Before f1158e8f | `ChannelResolves` | Probably as [945509372](failing-seeds-of-740d9087.md) |
| 971003167 | Before 49447426 | `BoundedIdleTraffic` | Probably [the requests for lost blobs](lost-blobs-cause-idle-traffic.md) |
| 971002399 | Before 49447426 | `CorrectResponse` | Probably the oracle; the seed passes at 49447426. `a_selection_may_end_the_conflicts_only_of_a_live_or_cancelled_winner` gave the same failure: an admin's push makes a cancelled winner live, and ends its conflicts with a `Keep` in the same write. The oracle now accepts that, and still reports a `Keep` of a replaced contribution |
| 981300015 | 750036d0 | A stricter `RetractedLinkWithheld` | [Open](retracted-link-reaches-uninformed-peer.md) |
