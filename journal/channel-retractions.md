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

## A node that lacks the new model

With one full disk, `retract --update-channels --wait fleet` succeeded while that node kept serving the channel's old version (`full_node_serves_retracted_channel`).
The node had stored both records. The wait checked only `latest`, and a node serves a channel's old model until it holds the new one.

| Option | Result |
|---|---|
| Send each moved channel's name and sequence number in the wait | Not built: the question grows with up to 600 channels, and a repeated command has no moves |
| Require equal heads and the current version of every channel (chosen) | One flag. An unrelated channel that a node lacks also delays the wait |
| Skip every old version with a retracted contribution | Not built: if the new version has it too, readers would get an error and gain nothing |
| Skip an old version if the current one lacks one of its retracted contributions (chosen) | The node merges the new version, or gives an error. Otherwise a move still gives readers no error |
