# Readiness of a node that lags

## Problem

A node that was 50 pushes behind answered `/readyz` with 200, so its load balancer kept sending it clients.

## Options

Only the chosen ones were built.

| Option | Objection |
|---|---|
| A limit on the node's own lag | An overloaded fleet would have no ready node |
| The lag beyond that of most peers | A slow region could have no ready node, and a load balancer often has one region |
| The same, while a peer in the region is ready (chosen) | A region that lags as a whole stays ready, so only an alert reports it |
| Lags in every heartbeat | Idle traffic, and a heartbeat has room for only a few pools |
| A node asks once its lag is half of the limit (chosen) | None in an idle fleet. Nodes of the previous release do not answer |

Pools with a problem are left out. The lag of an unavailable payload starts again at a restart, so a rolling restart would make the remaining nodes unready.

At first any ready neighbor counted. In the simulation, the two slow nodes of a region then relied on each other and became unready together. The neighbor
must now be ahead by the limit, and not near its own.
