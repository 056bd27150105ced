# Finding missing records

## Problem

A node that lacked the 100 newest of 50,000 records exchanged 9,971 bytes besides the records; the target is 4 KB.
negentropy lists each missing id, and the request lists it again. Figures are from `mergemesh-bench sync`. Bytes are
exact. CPU time is of both nodes, on a busy machine.

## Options

Shorter ids in the request would still leave 3,200 bytes of ids and about 3,000 of fingerprints. Instead, a session starts
with a tail request: the sender's newest sort key and its root. The root is an XOR, so the receiver removes its own later
records from its root, and if the results match, those records are exactly the missing ones. Otherwise negentropy runs.

| Records | Missing | Other bytes: negentropy | Tail first | Round trips: negentropy | Tail first |
|---|---|---|---|---|---|
| 50,000 | 1 newest | 3,078 | 658 | 4 | 4 |
| 50,000 | 100 newest | 9,971 | 757 | 5 | 4 |
| 50,000 | 10,000 newest | 654,631 | 12,733 | 13 | 11 |
| 500,000 | 100 newest | 10,394 | 757 | 5 | 4 |
| 50,000 | 100 scattered | 147,523 | 149,878 | 4 | 5 |
| 500,000 | 100 scattered | 241,977 | 235,587 | 5 | 6 |

The counts include both nodes' sessions. The node that is ahead also starts one, which takes most of the 757 bytes and
three of the round trips. The price of the tail request is one more round trip for scattered differences.

## Range sums are not cached

negentropy 0.5.3 lets a store override `fingerprint`, but does not export the type that it returns, so no other crate can
implement that method. Each fingerprint therefore adds up its range. At 500,000 records:

| Missing | CPU | Longest event, which holds the state lock |
|---|---|---|
| 100 newest | 7 ms; 24 ms without the tail request | 3.5 ms |
| 100 scattered | 90 ms | 11 ms |
| 10,000 scattered | 1.95 s in 99 round trips | 17 ms |

The last case is slow because each full frame ends with a fingerprint of all remaining records. It needs a disk that has
lost records all over its log; a partition leaves differences in one range of time. That does not justify a fork of the
library or a second implementation.
