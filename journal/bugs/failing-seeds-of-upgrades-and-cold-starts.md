# Six failing seeds about upgrades, fleet identity and cold starts

They were among 700 seeds from 917002000 and 5,000 from 510000000, and replay on `64031bfa`. Two were bugs of the product, and four of the simulation. Each passed with the fixes on top of that commit.

## 917002638: two sides of one fleet stayed apart (product)

A fleet without a record was partitioned during its upgrade, and each side took a first write. Such sides link if one knows the other's 8 lowest members.
A wiped node joined each side, so each list had one node id that the other side had never seen.

| Option | Result |
|---|---|
| The two nodes know each other | Rejected. Nodes that met while they were empty may join two fleets, and a restart forgets the adoption |
| The members at the time of the first record | Rejected. It needs a new file, and a disk can be wiped before that record |
| A majority of the list | Several empty nodes that met before they joined two fleets can be that majority |
| A majority of at least 3, which includes the sender (chosen) | Only a node that has adopted no fleet sends a list, and it has met no empty node of another fleet |

Limit: if half of both lists are new, the alarm remains, and the operator finalizes and unites the sides.
Test: `two_sides_without_a_common_record_link_if_one_knows_the_peer_and_most_of_its_members`.

## 510003675: a sole survivor could never rejoin (product)

One node of an unfinalized fleet kept its disk. The other 34 founded a new fleet behind a partition. The survivor's finalization was rightly refused, since it needs 3 replicas.
But a union needed that finalization, so the survivor's acknowledged writes were stranded. The many removals in the request were a wrong lead.

Adding two nodes to the survivor only to finalize it works, but needs spare machines. The refusal protects the nodes of the previous release, so a hello now says that the sender's live members
are all upgraded and fewer than 3. If every report of a fleet says so, the finalized fleet may unite with it. [A review](../review-of-replaced-checks.md) added that no member that is down may last have run the previous release.
The simulated operator no longer sends a finalization to fewer than 3 nodes.

Tests: `a_union_accepts_an_unfinalized_fleet_only_if_it_has_too_few_nodes_to_finalize` and `the_sole_survivor_of_an_unfinalized_fleet_is_united_with_a_later_fleet`.

## 510001498 and 510003388: a second fleet during an upgrade (oracle)

The first guess was that the simulated disk lacks the file `upgraded`. It did, and has it now, but that was not the cause. Wiped nodes behind a partition founded a second fleet,
as promise 37 allows. None could know of the upgrade, so their first write finalized their own fleet. The oracle had one flag for all fleets.

It now exempts only the fleet ids of a founder without a record that neither links to, lists, nor could have reached a directory that has seen the previous release.
Tests: `a_wiped_and_cut_off_region_founds_a_finalized_fleet_during_the_upgrade_of_the_first`, which also requires the report for the first fleet, and
`an_upgraded_fleet_without_a_record_stays_unfinalized_after_a_restart_of_all_nodes`.

510001498 then failed `Convergence`. The founder listed an empty node whose directory was cloned across the partition, and the oracle took that for knowledge of the clone's fleet.
An entry now stands for a copy only if its own address no longer has the directory. Test: `a_founder_that_lists_a_node_need_not_know_its_clone_behind_a_partition`.

## 510003902 and 510004388: exactly half of the members (simulated operator)

Half of the members were destroyed or overwritten by clones, so the nodes rightly waited for `--whole-fleet-start`: two halves must not both start. The simulated operator
did not declare it, since it counted a superseded entry as a member that a new node stands for. That made 4 of 7 out of 3 of 6.
Test: `a_superseded_member_adds_nothing_to_a_majority`.
