# A handover over a slow link left payloads without a copy

- **Found by:** an independent model-run check of recorded histories (`slow_link_handover_loses_payloads`).
- **Symptom:** At 4 Mbit/s, 16 MB crossed the link for 2.9 MB of payloads. Eight got three copies and two got none.
- **Cause:** Each staying node requested every chunk in the same order, and after a timeout again from the next stopping node.
- **Fix:** While a chunk has no copy, a stopping node cancels its queued chunks, refuses requests, and sends each such chunk to one peer, in its own random order.
  Reports list the missing chunks. A link has in flight what it delivered in the last second.
- **Wrong guess:** That this would suffice. The simulation passed, but the script failed in one of two runs: `ss` showed 4 MB of earlier chunks in the
  send buffers, which the simulation does not model. So the node also closes its slow links once, and dials again.

| Rejected, by reasoning | Why |
|---|---|
| An order within each link's queue | The links share the bottleneck, so one link's repeats delay another's first copies |
| The seeding of uploads | It has a window for each payload, and falls back to ordinary requests after 2 s |
| An exclusive owner for each chunk among the stopping nodes | An owner without a link to a staying node would block its chunks |
| `TCP_NOTSENT_LOWAT` | It affects every transfer, and leaves a chunk in each link's stream |

## The link was still half idle

An unrelated change of the records' sizes made the test fail. Over 60 seeds, a copy that the links carry in 12 s took up to 28 s, and 6 seeds exceeded the 26 s. The test had passed by its choice of 8 seeds, and now has 40.

| Median and maximum of 15 seeds, simulated s | 1 payload | 3 | 20 |
|---|---|---|---|
| Random orders | 21, 24 | 23, 27 | 25, 28 |
| Each stopping node starts with its own payloads, and at its own fraction of the chunks | 16, 16 | 18, 23 | 20, 27 |
| And a chunk does not time out while every link is busy, since it was still in its queue | 16, 16 | 18, 23 | 18, 21 |
