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

- **When to ask.** From the write's start, the request would overlap the preparation, but a promotion that uploads 4 GB would hold its key for that long. It asks after the preparation, and only the dial overlaps.
- **When to release.** With the commit, and with its records, so that the next write need not wait for an fsync or for gossip.
- **Silence is counted in polls.** A timeout would expire during the entry node's own stall, and let the write skip its reservation.

## Costs and limits

- One round trip to a random member, which is up to 200 ms between regions, and in a large fleet a dial. Writes of one key commit one after another, at about one in each such round trip.
- While the arbiter is dead or cut off, and not yet marked down, such a write takes 2 s longer. Two writes can then both succeed, as they can for the moment in which nodes disagree about the members.
- **Open:** a push, an activation or a deactivation that names only a slot's head takes no reservation. A dial across regions would add up to a second to the main job's small writes. Two that are simultaneous
  both succeed, and the loser is listed with `conflict`. An arbiter that is always a linked neighbor does not exist; one for each region would cover the writes of one team's site, and is worth a try.
