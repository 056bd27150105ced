# A slow region that is the only other one stopped advancing

**Found by** the simulation, and shown on real nodes by an independent model-run test of the journal's leads (`slow_second_region_stalls`).

**Symptom.** One of two regions received at 4 Mbit/s, and a team replaced a 2 MB slot each second. 7 of 70 pushes were acknowledged, and the region served none, or one of the first.

**Causes.** Every write needs a replica in that region, a replica skips nothing, and nothing slowed the team. A queued replica also counted as stuck, so each write added the region's
other nodes as hedges, and each of them imported the payload again. [Earlier attempts](../saturated-links.md#a-slow-region-that-is-the-only-other-one) changed only the receiver.

**Fix.**

- A node refuses a team's push with `overloaded` while over four of its writes from that region wait for their second region, one of them for over 11 s (`check_second_region`).
  No message is new: an offer is renewed until its write ends, so a renewal after the record shows such a wait to every node.
- A push does not hedge a queued remote replica while all remote peers are slow (`is_queued_in_slow_region`).

Simulated, 16 nodes, 120 s, in which the link carries 30 payloads. Each row is one run of seed 0, or of seeds 0 and 1, with a threshold of two writes, which was [later raised](two-large-pushes-block-small-push.md).

| Variant | Acknowledged | Most missed pushes |
|---|---|---|
| Before | 6 | 118 |
| No hedges, and a replica fetches a slot's oldest leased payload first | 11 | 117 |
| Back-pressure from the entry node's own writes | 5 | 12 |
| That, and no hedges | 20 | 12 |
| That, with the oldest first, through 8 entry nodes | 22 | 27, and growing with the entry nodes |
| Back-pressure from offers, and no hedges (chosen) | 15 and 16 | 14 |
| The same through 8 entry nodes | 19 and 21 | 13 |
| The chosen one, with the oldest first | 19 and 20 | 15 |

The last row was left out: it gains a quarter of the throughput of an overloaded link, and needs a second rule for deferrals.

**Tests.** `a_slow_region_of_two_advances_under_replacements` and its variant with 8 entry nodes, in `testing/sim/src/lag_tests.rs`. They replace a `should_panic` test that bypassed the
admission of pushes. Its limit of 20 missed pushes stays, and now counts admitted ones; the tests also require 12 acknowledgements, that every node serves the twelfth push or a later one, and that other teams are admitted.

**Cost.** The link is used at half to two thirds of its rate. Pushes are admitted in groups of about 14, and the last of a group waits for a minute or more.
A team with five pushes in progress is also refused while the only other region is connected but receives nothing.
