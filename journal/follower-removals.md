# A follower that never goes back past a removal

## Problem

After a failover, `latest` can be that of a node which lacks a removal. A follower cannot refuse every contribution that returns, since an
activation or a rollback brings one back on purpose.

## Options

| Option | Result |
|---|---|
| Send every retracted id in `excludes` | Not built: the list grows without a bound, and a replaced contribution can be retracted without any event |
| Require that the node is in contact with its peers | Not built: a side of a partition with 3 nodes passes that |
| Compare the slots' progress (chosen) | `slot_sequence` grows with each write to a contribution's slots, on every node and without a clock |

When a contribution leaves the output, the follower notes its `slot_sequence`. A version that has it again is accepted only from a node with at least that
value, and never after a retraction. The check runs between the download and the switch, so nothing can be published in between.

## Cost and limits

- One request for each contribution that leaves or returns, and about 50 bytes of memory for each removal.
- On a node that lags, the follower keeps its output, also past that side's own retractions, until the heal.
- The removals are not stored. A restarted follower knows only the set in its output.
