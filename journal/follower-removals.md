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

## Every writer logs first

A plain pull and a channel's follower asked for their removals after the download, and only warned if that failed. They also needed their node
to have the manifest of the output's version. Either gap let a follower undo the removal (`follower_undoes_pull_at_failed_node`).

| Option | Result |
|---|---|
| Log an unresolved step for the follower | Not built: a lagging node cannot tell a contribution that a write removed from one that the pull's node had not received. Refusing both blocks the follower for good |
| Send all removals with the model | Not built: that grows with the history |
| Ask before the download, about ids that are stored beside the output (chosen) | A failure is a failed attempt, which fails over and leaves the output as it is. Nothing is needed from a node after the download, unless another process has written the output meanwhile |

The per-contribution route could not serve this: for an unknown id it asks the peers, so a plain pull at a cut-off node would have failed. `GET /removals` can answer
locally, and takes 100 ids. The `.ids` file has the old and the new version, since a crash leaves either. For an output without that file, the ids come from its manifest, or else are all that the node lists.

## Cost and limits

- Every pull fetches the manifest, and one that changes the output syncs one more file. That was not timed.
- A pull of a digest or a channel logs only the removals that its node has.
- One request for each 100 contributions that leave and for each one that returns, and about 50 bytes of memory for each removal. A node that publishes again during these
  requests may have to derive the selected version.
- On a node that lags, the follower keeps its output, also past that side's own retractions, until the heal.
- If a winner in the output is lost for good, the output gets only versions with a retraction until that slot is written.
