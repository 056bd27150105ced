# A channel's follower waited for a node that was cut off

- **Found by:** an independent model-run check of recorded histories.
- **Symptom:** After a failover to a cut-off node with an earlier move, `pull --follow` missed every later promotion, although its other URLs were healthy. `watch` had the same code.
- **Fix:** Both continue at the next URL (`leaves_a_node_that_has_an_earlier_move_of_the_channel`).
- **Limit:** A reader cannot recognize a cut-off node that has its own latest move, and stays there until the partition heals.
