# Synchronized answers: what a node may say without its peers

## Problem

A node refreshed its records before a denial, and then answered whether or not a peer had replied. The reads with which commands
choose a target did not refresh at all. A cut-off node therefore gave final errors for acknowledged writes, and stale targets to
commands whose writes then failed over to a healthy node.

## Options

| Option | Result |
|---|---|
| Every read needs a quorum | Rejected: a node in a partition must serve what it has, and each pull would cost a round trip between regions |
| A command reads and writes at one node | Rejected: it leaves the false denials, and a heal between the read and the write still gives a stale target |
| Guards on the write alone | Not enough: a stale target can be valid, like the earlier pool of a name or the only known match of a prefix |
| Denials need evidence, and clients ask for it with a header (chosen) | One check in the node, and one table of the commands in the client |

A client sends the header once to each node, since that node then has every write that was acknowledged before the command.
A node with a full disk cannot store its peers' records, so the commands that free space go on without them.

## Cost

Each command that writes or lists waits for one round trip to the node's farthest peer, or for 1.5 s while a linked peer is silent; a push
[uploads meanwhile](write-round-trips.md). A cut-off node takes up to 3 s to refuse. A side of a partition with 3 nodes still answers from what it knows.
