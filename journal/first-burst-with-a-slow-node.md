# The first burst with a slow node

## Problem

In `train-local --slow-node link`, one of 16 nodes has a twentieth of its link. The others' maximum was 16.6 s instead of 9.7, and acknowledgements took up to 18 s.
The excess was in the first burst, in which the whole cell spent 12 s in one merge.

The first guess was that the cell waited for the slow node's patches. `mergemesh-sim training --slow-resource link` showed a similar merge of 7 s with another cause: the
slow node's region lacked the payload, so its healthy members were late owners. The real run's logs were gone, so it is not confirmed that it had the same cause.

| Cause | Change |
|---|---|
| A node was slow only after 3 times its neighbors' time, which was about 4 s | It is also slow once most neighbors have had 4 times its chunks, and a quarter of all, for 0.6 s |
| That needed two neighbors, so a region of two imported half of each payload through its slow node for ever | One neighbor is enough if the payload is from another region. A node whose partner only sends slowly has its own half, and is not slow |
| Transfers in progress kept their importers. Each chunk from the slow one ended a backup's import | The delegate imports those stripes too |
| Only a remote replica could outpace a remote replica, and a write has one | A remote replica that is slow is hedged, if an unused remote peer is not |

## Each change by itself

The maximum time to fleet of the other nodes, for 6 writes (`--writes 3`, seed 0). The last of 14 nodes is in a region of two, and the last of 16 in one of five.

| Variant | 14 nodes | 16 nodes |
|---|---|---|
| No slow node | 4.4 s | 4.6 s |
| Before | 9.6 s | 13.9 s |
| Only the earlier detection | 8.9 s | 10.7 s |
| Only the delegate's takeover | 9.6 s | 10.4 s |
| Both (chosen) | 4.9 s | 5.1 s |

With `--writes 20` and the slow node in the region of two of 16 nodes, as p50 / maximum in seconds:

| Variant | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| No slow node, before and after | 3.4 / 8.6 | 3.6 / 10.9 | 3.7 / 10.9 |
| Before | 9.5 / 25.3 | 9.2 / 26.7 | 9.1 / 78.6 |
| After | 4.2 / 7.5 | 3.5 / 11.5 | 3.8 / 13.1 |

All of these include the hedge. By itself, it shortened the acknowledgement of 60 MB with a replica behind 3 MB/s from 21.8 to 8.2 s. Nothing was measured on real nodes.
The first write still takes up to twice its normal time.

Four more rules were tried on top, and gained at most 0.4 s, so they were not kept: asking other regions for chunks that only a slow importer has, replacing a slow upstream peer,
not excusing a relay by its deliveries, and keeping a delegate whose region is late.

## A slow processor

With `--slow-node cpu`, p50 was 5.5 s instead of 3.6, and a node took 1.20 instead of 0.76 CPU s for a write. The guess was that the slow owner is not replaced lastingly, or that its replacements lack sums.
In the simulation neither holds: it is replaced in every merge, and under 1% of the stripes lack sums. But it starts its jobs with sets that no other member merged, and the cell
computes all 128 stripes of each. After 3 s such a session also passes the cell's own. Neither was changed. The real node started only three jobs, so this may not be the real cause.
