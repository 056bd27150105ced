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

One node supplies the manifest of `latest` and the entries of the contributions in which it differs from the output, so the entries have every write
that the version reflects. The model is then downloaded by its digest, from any node.

When a contribution leaves the output, the follower notes its `slot_sequence`. It returns only by a write with at least that sequence: the node lists it as
live, or its `selection_sequence` is that high. A retracted one never returns.

A node that lacks a winner's payload serves the predecessor. If that version also removes a retracted contribution from the output, no published version
has both removals. The retraction prevails, provided that the node has the replacement's record, and also if the predecessor was deactivated since. Deriving a variant without the predecessor was
rejected, since no other reader has that model. Admitting a predecessor while the pool has an alarm was rejected, since a partition raises one too.

## Cost and limits

- One request for each contribution that leaves or returns, and about 50 bytes of memory for each removal. A node that publishes again during these
  requests may have to derive the selected version.
- On a node that lags, the follower keeps its output, also past that side's own retractions, until the heal.
- If a winner in the output is lost for good, the output gets only versions with a retraction until that slot is written.
