# A node that reaches few members finds them late (partly open)

- **Found by** calculation, and then by a simulation of 300 nodes in which an isolated one gets a path to 2 others.
- **Symptom.** In 6 of 6 seeds, the idle node had no links to both within 10 minutes.
- **Cause.** It searched only among the members that were marked down. Through its first link, all of them refuted their marks, so the search ended.
- **Fix.** It dials all members in key order, and stops at 24 pending dials instead of 14, since its failing dials to neighbors count too. Ten seeds took 7 to 96 s.
- **Open.** The search covers about 3 members a second. Any 2 members may be the reachable ones, and they have a quorum and so do not search. To find them within
  the oracle's 20 s, a node among 1,000 needs 50 dials a second, of which 150 are pending. It cannot tell its own isolation from an outage of the whole network, which
  would then cause 50,000 dials a second. That was rejected without a trial. The cost of the slow search is refused writes at that node, and no loss.
- **Test.** `a_node_without_a_quorum_dials_every_member_in_turn`. `a_node_finds_2_reachable_members_among_300_within_20_seconds` is expected to fail.
- **Cost.** A node without a quorum has up to 10 more pending dials.
