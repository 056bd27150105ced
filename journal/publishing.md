# Publishing under a stream of retractions

The deferral that this file describes has been removed; see [the bug](bugs/new-version-after-acknowledged-retraction.md) that it caused.

## Problem

A node must never publish a contribution whose retraction it has stored, and retractions must not starve it. The model's
header holds the set digest, so even a patched model has to be hashed again. If retractions arrive more often than that
takes, each result is stale when it is ready. No faster merge removes this; it only moves the rate at which it happens.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Publish the stale result | It breaks the retraction promise on the replicas that have just acknowledged. |
| Publish a smaller, safe set | A published contribution may leave only by retraction, and the next retraction can hit any member. |
| Always hold retractions back during a merge | Every acknowledgement would wait for a merge, which takes seconds for a large model. |
| Hold them back only after a discarded merge | Kept. |

After a discard, a retraction that would invalidate the running merge is forwarded at once but stored only when that merge
has been published. Progress is then certain within two more merges, and a node whose merges are short hardly ever defers.

## What went wrong

The simulation found that a deferred record blocked the anti-entropy session that had fetched it. With slow merges, a
healthy fleet then refused writes that needed a refresh. Deferred records no longer hold a session.

The fault scenarios include a stream of retractions that is faster than the merge, and require every node to keep
publishing.

## Long merges

With merges of 30 s or more, a deferred retraction outlasted the write's progress timeout and got `outcome_unknown` on a healthy
fleet. The obsolete merge before it also ran to its end. Three changes:

- A replica reports `Deferred`, which counts as progress.
- A merge is cancelled as soon as a stored retraction makes it obsolete.
- Deferral starts only when cancelled merges have taken as long as a merge, or 1 s. Deferring after the first cancellation was the
  first idea, but then the third of three retractions within 10 ms would wait a whole merge for its acknowledgement.
