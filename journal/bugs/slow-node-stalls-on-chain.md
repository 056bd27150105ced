# A slow node under one run's chained pushes

## Problem

In the model-run script `slow_node_stalls_on_chain`, a node at 1 MB/s needs 3 s for a link, and a run pushes one each 1.5 s. The node published about every 4th to 20th push, and nothing for up to 45 s.

## Cause

The build under test preceded `6b605b32`. Its saturated node learned of a link only from the complete successor, so it fetched a chain from the newest link back, and could publish nothing before the oldest.
That commit [fetches the oldest missing link first](../holding-chains.md#what-failed), and `a_node_that_skips_links_on_a_slow_link_keeps_advancing` tests it in the simulation.

My wrong guess was that the rule failed on real nodes. A trace of the saturated node's transfers showed one complete file waiting, and its links arriving one at a time from the oldest on.
In four runs with that commit, on a loaded machine, the longest interval between two versions was 9 to 12 s. Without chains it was 8 s.

## Remaining costs

- The node selects a payload before it considers its links. So it spends one link's time on a file that it cannot publish yet, and later publishes that file together with its last missing link.
- It completes the selected chain although a newer one has started. In one run it served the last of 80 pushes 68 s after its peers, and without chains each version was at most 7 pushes behind.
  Changing to the first payload of a newer chain should shorten that lag. It was not tried.
