# Conditional writes on a connected fleet

Two `promote --expect` of different versions both succeeded in about one of 15 pairs, and two `annotate` of one key in half of them, on 3 healthy nodes. A replica returned its records on a write's topics, but
said nothing of another write that it had only prepared. In a larger fleet the two writes need share no replica at all.

| Option | Why not |
|---|---|
| A replica refuses a second prepared write on a topic | It helps only where the replicas overlap, and two writes that each hold one replica must both give up |
| Prepare such writes at 3 members that rendezvous hashing selects | A promotion's model would cross regions before its commit, and a cut-off region would first have to find all three unreachable |
| Ask the whole fleet by a query | 1,000 messages for each annotation |
| Grants from the 3 highest members | It needs an order among writes to avoid a deadlock, and still yields in a partition |
| **One arbiter for each key, which holds no data** | Chosen |

The arbiter only orders writes. Safety in a partition never depended on it, so it keeps its queue in memory, and a write that gets no answer goes on.

- **When to ask.** At the write's start, so that the round trip overlaps the preparation. A promotion that uploads 4 GB would then hold its key for that long, so a write that is not prepared yields once another one asks.
- **Slots.** A contribution can have several slots, and two writes that each held one would deadlock. So all slots of a team have one arbiter, which grants a request's keys together.
  One for the pool would also order rollbacks, but its failure would delay all forty teams. One for each region would not order two regions' writes.
- **When to release.** With the commit, and with its records, so that the next write need not wait for an fsync or for gossip.
- **Silence is counted in polls.** A timeout would expire during the entry node's own stall, and let the write skip its reservation. An answer that is too late for a grant counts as silence, or a slow path to the arbiter would refuse the write.

## Costs and limits

- Without contention, a write commits after the longer of two times: its preparation, or one round trip to the arbiter, which is up to 200 ms between regions. Without a link, a dial of about three more round trips precedes that one.
  Under contention it takes one round trip after the preparation, and writes of one key commit at about one in each round trip. Retractions and stagings reserve nothing. A push without a slot or a guard reserves only under `--max-live`.
- `mergemesh-sim training` on 16 nodes gave a p50 of 2.9 and 3.7 s for seeds 0 and 1, with no reservation of slots and in a build that reserved for every slot push. The maximum went from 9.0 and 9.1 s to 8.8 and 10.0 s.
- While the arbiter is dead or cut off, and not yet marked down, such a write [asks the next member](bugs/promotions-pass-expect-beside-failed-node.md) after 2 s, and goes on alone after 4 s. Two writes can then both succeed, as they can for the moment in which nodes disagree about the members.
- The retry of a write whose entry node has crashed waits up to 4 s for that node's grant to expire.
- A write to a contribution that several teams have reserves one team's slots. A write of another team is concurrent with it, as is a rollback or a team's removal with a push.
