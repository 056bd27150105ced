# Annotations and requirements

## Problem

Evaluation results were kept outside the fleet, so nothing stopped the promotion of a version that nobody had evaluated.

## Which value prevails

No option was timed.

| Option | Why not, or why |
|---|---|
| The latest timestamp | A fast clock would make a score permanent |
| A head for the version, as for a policy | Evaluations of different benchmarks finish together, and would refuse each other |
| A request id in each record | Recognizing a delayed retry needs the id of every superseded write in memory |
| **One sequence for the version, compared for each key** | The client reads it, so every attempt is the same operation, and a delayed one is below any later write. Only the same key conflicts. Chosen |

A node first kept the records that decide a key in memory, which grew with each evaluated version. They are now a cache over the log, and only [indexes](#growth) stay. A node refuses a sequence that it has not observed, since `u64::MAX` would make a value permanent.

Values are stored as text, and are numbers only where they are compared or plotted. Guessing the type at the write would turn the commit id `0123e45` into another text.

## Growth

`watch --exec` invites a score for every version, which is 1.1 million a year, and that year's pushes leave 45 of the target's 250 MiB. The cache was assumed to be enough, until
`history_cost.rs` counted the heap: 110 bytes for each annotated version, mostly in a `BTreeSet` of times and digests. Annotations were also not in the snapshot, so each start applied all of them.

The timeline now has 8 bytes for a version: the second of its first write, and 4 bytes of its digest. A listing derives that second's versions to order them. That gives 32 bytes, and a start applies none.
Walking the pool's records by time would need no index, but would read a year of pushes to find a few annotations. A message of 200 bytes adds no memory to a push.

## Requirements

The planner checks them, with the version's annotations as a topic of the guard. So a node that lags learns of a lower score from its replicas before it commits.

The policy's rule first seemed to suit admins too. But then removing a harmful delta from production would need an evaluation first, and no other rule limits an admin. For the same reason a team may
always go back to a version that the channel keeps.

## Showing them

The first plan was a plot of `log`. That has one node's versions, which at 50 writes a minute are mostly not the evaluated ones, and may lack them all. So the plot reads a listing of the annotated versions.
