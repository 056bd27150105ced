# Ending connections that make no progress

**Problem.** Heartbeats cover only a link's control connection. When a firewall dropped the packets of established bulk connections, a node
served an old version until TCP gave up (`stalled_payload_connection_is_never_replaced`). Keepalive does not run while bytes are unacknowledged.

| Option | Result |
|---|---|
| `TCP_USER_TIMEOUT` | Tried with 2 s on loopback, against a receiver that reads nothing: the sender failed after 2.3 s. It takes back-pressure for a fault |
| Heartbeats on the bulk connection | Not built. Wire 5 has no such frame, and one would wait behind chunks on a slow path |
| Close a link whose chunk requests time out | Not built. It covers no other connection, and a slow disk looks the same |
| Read `TCP_INFO` at the sender | Chosen |

A connection ends once no byte was acknowledged for 8 s, and 3 consecutive retransmissions or window probes have had no answer. The retransmission
timeout follows the round trip, so a slow path gets more time, and a full receiver answers its probes. The script's node now serves every push after 11 s.
The rule replaces the 15 s write timeout of frames, which progress did not restart, and the silence check of stripe connections.

**Paths that drop only large packets.** The guess was that reopened links would keep a node from other holders. They do not: with all 6 neighbors of one
of 16 nodes affected, it served a push after 36 s, and with d9e2014f after 40 s (one run each of `path_that_drops_large_packets_stops_transfers`). The transfer code is unchanged.

**Clients.** reqwest does not expose its sockets, so the client keeps its own idle timeout and reqwest's `TCP_USER_TIMEOUT`, both 30 s. It thus also leaves a
node that reads nothing of an upload for that long.
