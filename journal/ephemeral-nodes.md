# Ephemeral nodes

## Problem

Every node counted as a replica. Three preemptible machines could therefore acknowledge a write and vanish together. Each departure also
stayed in the majority of a cold start and failed `--wait fleet` until an admin removed it, and each arrival copied all retained files.

## Where the role is stored

| Option | Why not |
|---|---|
| A field of `Member` | Wire 5 fixes that encoding. A link also opens before its member arrives, so every count would need a third state, "unknown" |
| A fleet fact for each node | A join would be a write, which needs a quorum, and a node without that record would count the newcomer |
| A flag in the hello | It covers links, but majorities also count members without one |
| **A suffix of the node id** | Chosen |

Every count is already by node id, so it knows the role without a message, a file or a race. The role cannot change, which is what durability
needs: a replica that restarted as ephemeral would silently stop guarding the writes that name it. The id keeps 128 random bits.

The other three were not built.

## What does not count it

- **Writes.** An ephemeral entry node keeps its own lease, since that protects the upload and drives the search for lost blobs. Everything that
  counts goes through `iter_counted_replicas`. It also declines the leases of other nodes.
- **Catch-up.** It is no evidence, and takes no part in a cold start. It must not report itself as caught up either: after the loss of all persistent
  processes, they would wait forever for a persistent peer that has caught up. It only relays such reports.
- **Refreshes, the handover, the second region, the retention listing and the version history** use only persistent peers.
- **The overlay.** With mostly ephemeral nodes, the rings need not connect the persistent ones, whose cold start depends on that. Each node therefore
  also dials 3 persistent nodes of its region and one of each other region, and those accept more links. A fleet without ephemeral members is unchanged.

A search for a payload's holders and the wait for the rest of a write's records still accept ephemeral peers. They need evidence of a connection, not of a copy.

## Leaving

A removal record would need a quorum during a shutdown, and would add a record for each departure. The announcement of the shutdown already spreads
with the directory, so for an ephemeral member it is the removal. After SIGKILL nothing proves that the node has stopped serving, so waits cover it until `fleet remove`.

The directory still keeps one entry for each node that has ever joined. Deleting entries needs a horizon on which all nodes agree, and is open.

## Checks

The simulation makes 40% or 80% of the nodes ephemeral in 2 of 11 seeds, if their fleet is finalized by its first write. The oracle takes the role from
the host, not from the id, and the defect `DisguiseEphemeralNodes` shows that it reports such a replica. The scenario `churn` uses real processes.
