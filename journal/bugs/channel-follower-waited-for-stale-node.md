# A channel's follower waited for a node that was cut off

- **Found by:** an independent model-run check of recorded histories.
- **Symptom:** After a failover to a cut-off node with an earlier move, `pull --follow` missed every later promotion, although its other URLs were healthy. `watch` had the same code.
- **Fix:** Both continue at the next URL (`leaves_a_node_that_has_an_earlier_move_of_the_channel`).
- **That was too narrow:** A second test cut off the node that had the reader's own move. A channel's stream now compares itself with the other URLs in turn.
- **Limit:** The versions of `latest` have no order between nodes, so its reader stays at a cut-off node until the partition heals.
