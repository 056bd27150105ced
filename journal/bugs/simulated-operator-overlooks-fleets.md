# Three failing seeds in which the simulated operator did not act

Each failed `Convergence` while the nodes asked for an operator, with `/readyz` or the alarm for a foreign fleet.

## 5060 with `--sharing`: a stopped fleet beside a running one

Links closed right after their hellos, so the first guess was a bug of the admission. But 4 wiped nodes had founded a second fleet behind a partition, as promise 37 allows.
The first fleet was in a cold start with 7 of its 14 members, and a union needs its finalization. The operator declared no start, because some node had caught up: one of the other fleet.
It now decides for each fleet, and counts the nodes of a separate fleet as gone.

Test: `a_stopped_fleet_whose_majority_has_founded_another_is_started_and_united_by_the_operator`.

## 510003675: a side that lost its disks in several steps

A fleet without a record was partitioned during its upgrade, and each side took a first write. Such sides share only their members. One side then lost every disk, but never all at once,
and accepted more writes. That is the second fleet of promise 37. The oracle knew only of fleets that empty nodes had founded, so nobody answered the alarm.

| Option | Result |
|---|---|
| A known sender is enough for a link | Rejected. Nodes that met while they were empty may join two fleets, which would then exchange records |
| A hello lists the members that have been down longest | Rejected. After an adoption, those include exactly such nodes |
| The oracle follows each side's disks (chosen) | A side is separate once it commits a write without any disk from the time of its first record |

Test: `a_side_without_a_common_record_heals_although_it_has_replaced_every_disk`, which also checks both conditions.

Both sides could also keep a disk and gain a majority of new nodes, which broke promise 37. [The fix](failing-seeds-of-961fa7e8.md) heals both cases, and that test now expects it.

## 721000160 with `--sharing`: a majority of one outdated list

Clones had left 3 of 6 node ids. One disk listed only 5 of them, so the operator expected its node to start the fleet. But a node also needs a majority of the members that its peers list.
The operator now declares the start if the union of the disks' lists lacks a majority, and a node reports `NoMajority`. It reads the disks, so a wrong entry in a node's memory still fails the run.

Test: `the_operator_counts_the_members_that_only_other_disks_list`.
