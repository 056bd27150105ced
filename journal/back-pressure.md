# Back-pressure

## Problem

Every node receives every payload, so a team that pushes faster than a link carries builds a queue without bound. Transfers were served
in order of arrival, so every other team waited behind it. An ordinary burst, 8 pushes of 3 s of a link within 10 s, must still pass.

## Options

| Option | Result |
|---|---|
| A limit on a team's backlog | Not built. It must exceed the 24 s of a burst, and a heavy team would hold the queue there |
| Reports of each node's load | Not built. Offers already name the team, and neighbors' `Have` messages show whether this node is only slow |
| A limit on the time for which a team has a backlog, and then a short backlog | Chosen. It admits a burst whole, and then keeps about one payload of the team in flight |

## Steps

Simulated: links of 16 MiB/s, 12 nodes in one region. One team offers three times the link rate, and another pushes half a second of a link every 5 s,
which the whole fleet normally serves after 0.9 s.

| Step | Throttled after | The other team's worst time at the onset | Later |
|---|---|---|---|
| Congestion is 2 s of announced chunks; earlier deadlines for other teams | About 20 s | 22 s | 1.3 to 3.4 s |
| Uploads in progress count too, and other teams' transfers ignore the region's request window | About 15 s | 6.3 s | 1.7 to 3.4 s |
| A fair share, and precedence for transfers that were already queued | Not measured | Not measured | Unchanged |
| No overlapping push of a throttled team while another team has a backlog | Not measured | Not measured | Below three times the normal time, as the test requires |

Retractions kept their latency in every run.

Wrong guesses: that the backlog is between nodes, when at the onset most of it waits in uploads; and that an earlier deadline gives precedence, when a node
that seeds has a window of one chunk, which the seeded chunks of the heavy team kept full. The two were fixed together, so their separate gains are unknown.

On 5 real nodes with links of 4 MB/s, after the second step, 55 of 225 pushes of the heavy team were saved, and the rest got `overloaded`. The other team
was never refused. Its time to the fleet was 1.3 s without load, up to 25 s at the onset, and 4.5 to 7.6 s after 40 s. After the last step it was up to 20 s, and 5.3 to 7.8 s
after 48 s. These are single runs of a debug build on a loaded machine. The heavy team's pushes were admitted in groups, probably since an admitted push counts only from its first chunk.

## What remains

[Turns between teams](payload-order.md#teams) have since replaced the precedence, and that file has the causes of the slow drain.

- The goal was twice the normal latency, and the onset misses it by far: with four regions it reached 18 s after the second step. Uploads share
  an entry node's link equally, and chunks cross regions in order of arrival.
- In 6 seeds, the worst time at the onset was 5.9 to 11.5 s with one region and 7.4 to 14.0 s with four, and 4 of the 12 runs exceeded 10 s. The acknowledgement alone took up to 8.5 s.
  So the single run of 7.3 s that set the limit was a favorable one, or a later change has raised all times.
- With [earlier detection of slow nodes](first-burst-with-a-slow-node.md), the worst times of 3 seeds were 7.2 to 12.5 s with one region and 6.5 to 17.5 s with four. With one region, the acknowledgement takes at least 80% of each time over 5 s.
  So the delay is in the upload or at the replicas, which were not timed apart. No fix was tried.
- A later trace timed them apart. In two pushes of 5.5 s, the client's upload took 4.4 and 4.05 s instead of 0.5, and the rest followed within 1.5 s. The upload is one of about 8 busy connections of its node.
  Limiting postponed transfers to one chunk in flight beside an urgent upload changed the worst times of 6 seeds from 5.6 to 13.7 s to 5.3 to 10.8 s with one region, but from 6.6 to 15.9 s to 7.4 to 21.9 s with four. It was not kept.
  The heavy team's own uploads and the chunks that subscriptions send unasked share that link too, and no request window controls them.
- Slow links between all regions [throttle a team](bugs/slow-second-region-stalls.md) only once its writes have waited 11 s for their second region.
- With 16 nodes at 4 MiB/s, a backlog of 40 payloads drained at about a third of the link rate. The cause was not found.

## The policy's rate

`max_rate` is a leaky bucket over the timestamps and sizes of a team's records. A bucket in each node's memory would give a team the rate
once for each entry node, and a restart would empty it. Only pools that use the rule get record kind 20, so the ids of other policies stay.

## `--max-bandwidth`

The limiter is `governor`'s, in the TLS stream of every connection except those for messages. A node limits what it receives by not reading, which needs
no support from its peers. Each connection acquires its bytes after a read or write and before the next, so it exceeds the limit by one chunk at most.
