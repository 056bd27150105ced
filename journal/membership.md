# Membership: a replicated directory over fixed links

## Problem

1,000 nodes in 4 regions must learn each other, choose a bounded set of links, and reconnect within
seconds of a heal, at under 2 KB/s per idle node. In large virtual networks the first packet to a peer
that was not contacted for 30 s can be delayed by seconds, so the number of distinct peers matters too.

The first plan was SWIM from `foca`. The product instead sends heartbeats over the links that it needs
anyway, and floods a directory. The reason given was that each random SWIM probe would cost a mutual TLS
handshake. Nobody had measured that.

## `foca` against the directory

A throwaway program ran `foca` 2.0.0 on 1,000 nodes with one seed, the simulator's round trips, no loss,
unlimited bandwidth, and identities of about 50 bytes that renew themselves. Its bytes are datagram
payloads, without any handshake. The directory's figures come from `mergemesh-sim control-plane
--records 0`, and include TLS framing, handshakes and the anti-entropy heartbeat. One seed each.

"Tuned" is the LAN preset with 65,000-byte packets, an announcement every 5 s, and one to a down member
every 2 s.

| | `foca` LAN preset | `foca` WAN preset | `foca` tuned | Directory |
|---|---|---|---|---|
| Mass join, until every node knows every member | Over 600 s; at most 1 member missing after 30 s | Over 600 s; at most 1 missing after 60 s | 2 s | 5 s, with the catch-up |
| Bytes that the seed sends in the join | 2.2 MB | 2.1 MB | 27 MB | 10 MB |
| Idle bytes per second | 259 | 89 | 10,798 | 407 |
| Distinct peers per idle minute | 120 | 28 | 137 | 11, no dial |
| Distinct peers in a 90 s partition | 467 | 476 | 474 | 20 dialed |
| Heal, until every node knows every member | Over 600 s; median node 90 s | No member was marked down yet | 6 s | 2 s |

One handshake of `crates/auth`, in memory, is 381 bytes from the client and 351 from the server, and takes
273 to 286 µs of CPU for both sides together (three runs of 2,000, on a busy AMD EPYC).

**The stated reason was weak.** The LAN preset's 2 new peers a second would cost 0.06% of a core and
1.5 KB/s in handshakes. That is most of the idle traffic budget, but little CPU, and datagrams encrypted
under the cluster key would avoid it entirely.

The directory stays for other reasons. SWIM has no repair of lost updates except announcements, so
`foca`'s presets leave gaps for minutes, and the overlay's ranks need every node to have the same list.
The tuning that closes the gaps costs 26 times the idle traffic; settings between the two were not tried.
Every setting contacts about 470 peers in a partition. `foca` is better in idle bytes with its presets,
and in join time when tuned. It is not better overall.

## What the measurement found in the directory

Each row turns off one change and keeps the others, unless it says otherwise. Bytes are those that the
median node or the seed sends.

| Change | Measurement | Without | With |
|---|---|---|---|
| Jitter on the dial backoff | Join of 1,000: time, seed's bytes | 20 s, 18 MB | 5 s, 10 MB |
| At most 14 links per flood | Join of 1,000: seed's bytes, fleet's bytes | 14.7 MB, 756 MB | 10.2 MB, 545 MB |
| 3 + 3 slots for large sync responses | Join of 100 with 4,000 records: seed's bytes, time | 23.3 MB, 3 s | 2.4 MB, 3.5 s |
| A failed dial marks only the incarnation that it dialed | Heal of 100: median bytes | 210 KB | 87 KB |
| Two failed dials before a mark | Join of 1,000, first packets delayed by up to 4 s: median bytes | 2.20 MB | 0.35 MB |
| Probe a silent region at the member of the same rank (two builds) | 90 s partition of 1,000: distinct peers dialed | 140 | 19 |
| All of them (two builds) | Heal of 1,000: median bytes | 6.4 MB | 0.59 MB |
| All of them (two builds) | Join of 100 with 50,000 records: seed's bytes, time | 403 MB, 11 s | 24 MB, 12 s |

Two smaller changes were not measured alone: a flood skips the links on which an update has already
arrived, and sessions prefer peers in the node's region.

- **Jitter.** The rejected nodes retried in lockstep, and 43 got in every 4 s. The simulator exaggerates
  this: its reset can overtake the sample of members, which the real transport prevents by lingering for 1 s.
- **Slots.** They cost up to a second of join time, and more sessions with partly filled neighbors.
- **Two dials.** A silent host leaves the overlay about 3 s later than before.

## Failures and wrong guesses

- Starving *every* node showed no suspicion at all, and proved nothing: a stalled node discounts its own
  delay, so nobody's timeout expires. The measurement now starves half of the nodes.
- With half of 1,000 nodes stalling for up to 5 s, a first model gave a real storm: 29,002 failed dials
  and 3.6 MB per node in a minute. A mark shifts ranks, the shift causes dials, and dials to stalled nodes
  cause marks. But that model failed any dial that met a stall, whereas a kernel queues the connection.
  With that corrected (and 600 ms between stalls instead of 200 ms), stalls of up to 7 s gave one failed
  dial, with or without the two-dial rule. The rule stays for its gain with delayed first packets.
- Stalls above 10 s still get members marked down, at two floods each.
- A down mark older than 7 days was dropped on arrival. With a wrong clock on either node, its subject
  never refuted it and stayed down forever. A mark on a known member is now timed by the receiver's clock.
- Sessions ran one at a time, so with distant peers a refresh missed its 1.5 s timeout and a healthy node
  refused a write (2 of about 900 seeds). Up to 3 now run while a refresh waits.

## Flapping in a non-transitive partition

Two random sides are cut from each other, and a fifth of the nodes reach both (`control-plane --bridged-time`). A node
marks a neighbor that it cannot dial, the neighbor refutes through a bridge, and the next two dials mark it again. Only the
100 ms batches bounded the messages, and the bytes grew with the fleet.

A refutation between two failed dials shows that the path has failed, not the member. That node now delays its next mark
of that member. Nodes that can reach the member still mark it at once when it dies. Directory messages and bytes that the
median node sends per second, in the second half of the partition:

| Delay of the next mark | Partition | 45 nodes | 300 nodes | 1,000 nodes |
|---|---|---|---|---|
| None | 240 s; 60 s at 1,000 | 46, 4.9 KB | 83, 32 KB | 87, 103 KB |
| 30 s, doubling to 240 s | 480 s | 1.5 | 12 | 21, 2.8 KB |
| 30 s, then 1 s per member and at least 240 s (chosen) | 480 s | 1.8, 0.17 KB | 12, 1.3 KB | 5.2, 0.51 KB |

The chosen delay allows about one repeated mark a second in the whole fleet. At 1,000 nodes the second half contains no
expiry of it, so the long-run rate is nearer that of 300 nodes. The first half, with the first two marks of each member,
costs 21 messages and 6.4 KB a second there. If such a member dies, [the nodes that it had dialed mark it](bugs/dead-member-stays-listed.md).

## A mass join of 10,000 nodes

Every change of the view scanned the whole directory, up to five times a second, and every rejected node cost the seed
another scan. The directory now keeps each region's keys in a list. That halved the CPU time to simulate a join of 2,000
nodes, from 82 to 41 s, and made 10,000 feasible.

| Change | Join of 2,000: time, seed's bytes | Join of 10,000: time, seed's bytes |
|---|---|---|
| Bounded dialed links and the index | 8.5 s, 28 MB | 23.5 s, 383 MB |
| The simulator keeps a closed socket for 500 ms, as the transport does | 4.5 s, 13 MB | 4.5 s, 68 MB |
| Also defer repairs while floods arrive (dropped) | 6.5 s, 13 MB | Not completed |

The second row corrects the model, not the product: a reset had overtaken the seed's sample of members, so a rejected node
had to wait for a free link at the seed. The third was a wrong guess, that repairs of a changing directory were much of the
traffic. It saved 0.6% of the fleet's bytes at 2,000 nodes; the floods are nearly all of it.
