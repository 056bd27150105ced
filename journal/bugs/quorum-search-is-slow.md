# A node that reaches few members finds them late

- **Found by** calculation, and then by a simulation of 300 nodes in which an isolated one gets a path to 2 others.
- **Symptom.** In 6 of 6 seeds, the idle node had no links to both within 10 minutes.
- **Cause.** It searched only among the members that were marked down. Through its first link, all of them refuted their marks, so the search ended.
- **Fix.** It dials all members in key order, and stops at 24 pending dials instead of 14, since its failing dials to neighbors count too. Ten seeds took 7 to 96 s.
- **Second fix.** That covered about 3 members a second. After 3 rounds, a round now has 64 dials instead of 8. The time still grows with the fleet: about 30 s for 1,000 members, by calculation.
- **Test.** `a_node_finds_2_reachable_members_among_300_within_20_seconds`.
- **Cost.** A node that has lacked a quorum for 6 s starts up to 32 dials a second, with up to 192 pending. It cannot tell its own isolation from an outage of the whole network, in which every node does so. That case was not measured.
