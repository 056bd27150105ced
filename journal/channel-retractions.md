# Telling a channel's readers about a retraction

## Problem

A channel keeps its bytes after a retraction. Its event stream reported only moves, so a running follower served the contribution in silence, and
the retracting team was not told either (`channel_follower_misses_retraction`).

## Options

| Option | Result |
|---|---|
| Move the channel to the set without the contribution | Not built: nobody has evaluated that model |
| Send an event of a new type | Not built: a disconnected follower misses it, and existing readers parse every event as a version |
| Put all retracted ids of the version into each event, and repeat the event when they change (chosen) | A new stream starts with the whole state. Older followers skip an event with their own digest |

A follower keeps the union of the ids for its version, so a lagging node withdraws none. It runs its command again, since that is how Python's
`follow` and a server's reload hook learn anything.

A retraction's result comes from the index of pinned manifests that eviction keeps in memory. Reading up to 2,800 manifests, or waiting for one, would
delay the acknowledgement. A version whose manifest is unread is listed as unconfirmed. A promotion whose record has not reached the node is not listed; the command line
synchronizes the node first.
