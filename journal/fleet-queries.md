# Fleet-wide queries

## Problem

Three features ask all nodes one question: the search for a manifest that a single node may have published,
`--wait fleet`, and `status --fleet`. They must work with 1,000 nodes, 200 ms round trips, paused nodes and partitions,
and add nothing to an idle node's traffic.

## Options

Only the last was built. The others were rejected on these estimates.

| Option | Why not |
|---|---|
| Gossip each node's status and digests | Every write changes 1,000 rows, each of which reaches 1,000 nodes, whether or not anyone asks. |
| The origin dials every member | 2,000 TLS connections for each query, and a dial timeout for each paused node. |
| Flood, and answer once after all children have answered or timed out | Each level needs a shorter timeout than its parent, so one paused node costs the whole timeout. |
| Flood, stream rows upwards, and give up on a link after 1 s of silence | Chosen. |

A node that is still collecting sends a keep-alive every 250 ms, so the silence timeout is independent of the depth.

## Results

`cargo test -p mergemesh-protocol --lib query -- --nocapture` runs the production state machine on a fixed graph of 1,000
nodes in 4 regions, with round trips of 2 ms and 200 ms. Times are simulated, and leave out bandwidth and CPU time.

| Query | Rows | Time | Messages | Bytes |
|---|---|---|---|---|
| A row of 200 bytes from every node | 1,000 | 306 ms | 13,245 | 1.65 MB |
| The same, with 5% paused and one region cut off | 711, all that are reachable | 1,256 ms | 11,658 | 1.20 MB |
| An inner node is paused during the query | 962, flagged as partial | 1,149 ms | 13,242 | 1.00 MB |
| A search among the peers | 0 | 200 ms | 33 | 1.2 KB |
| A search of the fleet for a single holder | 1 | 204 ms | about 11,700 | 0.87 MB |
| One page from that holder, along the recorded route | 1 | 204 ms | 9 | |

A flood costs 350 times the messages of asking the peers, so a search asks the peers first, and a node offers the
manifests that it has fetched. A search returns only a route. The manifest then follows that route in pages of 8,192
entries, without payload hashes: the digest does not cover them, and the receiver's records have them.

`--wait fleet` does not treat silence as absence. On an overloaded machine a healthy node can be silent for a second, so
a silent member counts as lagging until the membership marks it down.

On 200 real processes in 4 regions (development build, loopback, a shared 32-core machine with a load average near 160):

| Case | Result |
|---|---|
| A fleet wait after a push of 64 KB, 5 times | 251 to 385 ms |
| The same with 10 nodes paused | 16.7 s: 190 serving, 10 unreachable |
| A pull of a digest that only one other node has, 3 times | 61 to 76 ms |
| All 200 nodes pull such a digest at once | 1.4 s, one model, no refusal |
