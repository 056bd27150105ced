# Slow replicas, and the read-back of links

## Problem

On the machines of `train`, an acknowledgement took 15 to 21 s at p99 while hosts withheld half of some machines' CPU time. Three causes were in the code.

- **A write has one replica in another region, and never replaced it for a slow decoding or fsync.** Only a remote replica could outpace a remote one, and the other timeout
  is 10 s for each GB of the canonical form: 80 s for a model of 4 GB.
- **A node at a half or a quarter of its rate was rarely slow.** Its neighbors wait for the chunks that it imports, so it is not behind them. In the simulation, two such nodes made their
  region of five take 8.0 s instead of about 3, without a declaration. In a region of two, the healthy node even finishes last.
- **Links were read back only once the replica held the payload,** each with one thread and one request of 256 KiB at a time.

## Changes

| Change | Why this form |
|---|---|
| A remote replica is hedged if it waits longer than a peer took for phase one, plus its network time and up to 0.75 s. The nth hedge gets up to n times 3 s | Two remote replicas for every write would add a quarter to the decodings, which already compete with merges |
| A node with a third of steal time declares itself slow | It shows before the payload, and needs no comparison. It misses a container's CPU quota and a slow link, which the comparisons of progress must find |
| An upload's replicas exclude a slow neighbor, until another replica is late | In a region of two, every write waited for it. It stays the fallback, so a partition refuses no write |
| The read-back starts with the upload's header, and counts from the upload's start | The decoding reads the page cache, so it cannot replace the read-back. A duplicate, and a `Prepare` that comes 2 s after the upload, still read everything again |
| A read-back has up to 4 threads with reads of 4 MiB | It was not timed |

## Each change by itself

All figures are simulated, in the fleet of `slow_member_tests.rs`: 16 nodes, 60 MB/s for both directions together, and isolated adapters of 50 MB. The simulation decodes only after the last chunk, for 2.5 s on the entry node and
again on the replicas, so only the differences matter. Each row has 3 seeds, with one push through each healthy node. Times are the acknowledgement's p50, p90 and maximum in seconds.

| Two nodes | Before | Only the hedge | Also the steal time |
|---|---|---|---|
| Are healthy | 6.9; 7.0; 7.0 | The same, with no further hedge | |
| Decode 15 s later | 6.9; 21.8; 21.9 | 6.9; 10.7; 10.8 | |
| Have half of the link, and decode 1 s later | 6.9; 7.7; 7.9 | The same | 6.9; 7.0; 7.8 |
| Have a quarter, and decode 3 s later | 8.3; 10.9; 15.0 | 8.4; 10.8; 15.0 | 6.9; 7.0; 7.8 |

All three columns already exclude slow neighbors. Without that, a push beside the slow node in a region of two took 10.6 s instead of under 8.3. The table is from a form of the hedge that also applied within the region.
With a read-back of 2 s, a chained push was acknowledged after 8.15 s before, and now within 5% of the 6.16 s that it takes without that delay.

## What failed

- **The same hedge within the region** replaced a decoding replica after 0.95 instead of 2.85 s, which had [caused cascades](two-level-verification.md#replicas-in-a-burst). A write has a spare replica there anyway.
- **A wrong guess:** that a slow importer's own stripes arrive later than the others. They arrive as fast, since imports have no window. Its uploads to its neighbors are late, and in a region of two both nodes see the same backlog.
- **Three verifiers instead of four** were not built. They would save a quarter of the decodings, but every record would wait for the remote replica, and no replica would be spare.

## What remains

The entry node's own decoding has no hedge, so a push through a slow node is slow. A client could prefer another node, but has no signal for that.
