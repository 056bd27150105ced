# Slow paths between regions

Timeouts of 250 ms to 4 s decided that a remote replica, an importer or a link was dead. On a slow or busy path all of them expired
together. Writes gave up their second region, and repeated requests lengthened the queue that had caused the delay.

## The wait for a replica

A replica reports `Backlogged` while its payload has a holder, none of its requests has failed, and the node stores chunks of other
payloads. That counts as progress, for at most 10 minutes without a chunk of its own. Any message on the link counts as a sign of life.

| Option | Why not |
|---|---|
| A longer fixed timeout | Any burst can outlast it, and every write pays it in a partition. |
| Count only the transfers that started earlier | The first chunks of later uploads pass the deferred chunks of earlier ones. |
| Refuse a write without a second region | An isolated region with 3 nodes must accept writes. |

## Repeated requests

Most duplicates had one cause. A payload's record ends its offer, and a replica without an offer imported every stripe itself. On a slow
path every remote node becomes a replica by hedging, so each imported the whole payload. A replica now keeps the importers of the offer.

The other timeouts follow the rule of speculative execution: a stripe is a straggler relative to the time that half of its blob took.

| 6 payloads of 6 MB at 12 Mbit/s, which the link carries in 24 s; one run each | Bytes that crossed, relative to the payloads | Convergence |
|---|---|---|
| The straggler rule alone | 4.1 | 99 s |
| With the importers kept | 1.1 | 26 s |

| Option | Why not |
|---|---|
| Cancel a withdrawn request at its sender | The chunks are mostly in the socket's send buffer by then, which holds 4 MiB or more. |
| Estimate the path's rate | A burst starts on an idle path, so the estimate is wrong when it matters. |
| Importers report that they are alive | One importer with a slow link would delay its whole region. |

The cost is a later failover. A silent upstream peer or importer is replaced after up to 8 s, where it was 0.3 s. An importer whose link has
closed or is quiet is still replaced at once.

## An idle path

On [64 machines](training-load-on-machines.md), a whole region lacked one chunk of a payload and sent nothing for 5.5 s. That write took 12.5 s, and no other over 6 s. Half of the payload had
taken about 3 s behind the rest of its burst, and the backup importer waited three times as long. Why the importer lacked the chunk is not in the logs.

A silent node shows that no queue is left. So a stripe is also a straggler once no chunk of any payload has arrived for the time that one chunk of each stripe took in the first half, which was about 1 s there.
On a slow path, a payload of under 32 chunks waits as long as before. The gain is from a unit test with those times, and was not measured by itself on machines.
