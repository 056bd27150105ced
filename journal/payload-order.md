# The order of payloads on limited links

## Problem

On `train-local` (16 nodes in regions of 6, 5, 3 and 2, 30 MB/s each way) the links are the bottleneck. An isolated checkpoint took twice its size over
the link rate, and in a burst every payload finished late. The goal was 0.6 s beyond the time of one first-in, first-out link. That **excess** is the measure here.

Every node receives every byte, so the uplinks must carry 15/16 of their capacity on average. An idle or overloaded uplink anywhere therefore costs time.

## Method

    mergemesh-sim fleet --nodes 16 --uneven-regions --min-rate 30MB --max-rate 30MB --queue-limit 200ms --segment-size 128KiB --warmup-pushes 1

`--queue-limit` is new: messages wait behind chunks in both directions, as behind a rate limiter. It has no TCP. Figures are p50 / maximum of the excess
in seconds, as means of 4 seeds. Until the load got its own generator, each variant played another schedule, so the first column compares only roughly.

| Load | Further arguments | Before | After |
|---|---|---|---|
| 5 MB | `--delta-size 5MB --pushes 6 --gap 8s` | 0.40 / 0.51 | 0.42 / 0.60 |
| 60 MB | `--delta-size 60MB --pushes 4 --gap 30s` | 1.90 / 4.04 | 0.90 / 1.32 |
| Burst | `--min-delta-size 3MB --delta-size 80MB --pushes 8 --gap 1s` | 2.24 / 4.94 | 1.07 / 2.14 |
| Backlog | `--delta-size 15MB --pushes 24 --gap 200ms` | 6.61 / 18.4 | 3.15 / 5.65 |

Nodes receive 1.000 to 1.004 times the payloads, and a region 1.00 to 1.03 times. A burst of 6 had an excess of 1.12 / 1.52 s with 600 nodes and 1.14 / 1.74 s with 1,000, and both ratios were 1.00.

## Causes, and each change by itself

| Cause | Change | Without it | With it |
|---|---|---|---|
| A source region of n nodes sent 3 copies besides its own, so its uplinks carried (n + 2) / n of the payload | Each stripe leaves once, for a relay region | Burst 1.93 / 3.61; 15 MB pushes 0.69 / 1.26 | 1.08 / 2.62; 0.72 / 1.22 |
| The entry node seeded a whole copy and was also an upstream peer | Importers avoid it | Not measured alone | |
| 128 chunks of each upload were sent unasked and the rest requested at once, so all payloads shared the links equally | 32 are, and a lookahead orders the rest | Burst 2.24 / 4.94 | 1.96 / 2.99, with the row above |
| Later uploads were seeded at once | The entry node holds back their first chunks too | Backlog p50 4.13, 22 backup imports | 3.69, 9 |
| A link sent the first chunks of later payloads before the last ones of earlier ones | Its queue is ordered by the payload's deadline | Backlog 35 backup imports | 22 |
| A node with 3 neighbors got less of the busy uplinks than one with 5, and had nothing to forward | Regions of up to 7 are fully linked | Backlog 3.69 / 12.3; most sent by a node in a burst 1.24x | 3.15 / 5.98; 1.11x |
| A relay that had ignored an offer dropped requests silently, which cost 10 to 20 s | It answers with `CancelStripe` | Measured with the row above | |
| At 30 MB/s, a delay of the size over 100 MB/s let hardly any small payload overtake | Each doubling adds 0.5 s | A sweep of 18 pushes of 1.5 to 70 MB by 40 teams: time to fleet 4.52 / 10.6 | 3.17 / 10.7 |

The last change gained less on 4 other schedules of a single team: 4.79 / 11.8 s before, and 4.49 / 12.3 s after. It stayed because the training runs are different teams.

Region windows of 12 and 48 chunks, a lookahead of 0.8 s, a limit on the most urgent transfer, and a claim for chunks that are not announced yet changed nothing beyond the noise. Neither did the window of one chunk for a
seeding node. Its replacement shrinks the window only for less urgent transfers, and only as far as the upload uses the link; it changed none of the four loads.

Wrong guesses: that duplicates after timeouts mattered on equal links, where no chunk was hedged; that nodes which wrongly declared themselves slow cost capacity, when disabling
that changed nothing; and that the teams' turns caused the long stalls, which were the dropped requests.

On real nodes behind the harness's links, a load of 17 pushes moved 1.002 times the minimum, before and after. The machine was shared, so its times are not reported.

## Teams

Only a team's first active payload keeps its deadline, which replaced the promotion of other teams' transfers. In the load of [back-pressure](back-pressure.md):

| The other team's time to fleet | Normal | Worst at the onset | Later |
|---|---|---|---|
| Promotion | 0.9 s in one region | 6.3 s; 18 s with four regions | Under 3 times the normal |
| Turns among queued transfers only | 0.9; 1.4 s with four regions | 9.0; 19.4 s | Up to 2.0; 2.6 s |
| Also later uploads held back, and waiting transfers postponed | | 12.6; 6.8 s | Up to 1.9; 2.3 s |
| Also a smaller window beside an urgent upload (kept) | | 7.3; 7.3 s | Up to 2.2; 3.4 s, with medians of 1.6 and 2.2 s |

These are single runs, and the maxima vary by a factor of 2 with unrelated changes. The goal of twice the normal time is met only by the later medians.

## Slow nodes

| Problem | Cause | Change | Result |
|---|---|---|---|
| A node at a twentieth raised the others' excess for 2 MB from 0.33 to 0.83 s | Payloads under 16 chunks were never compared. Waiting for complete neighbors found nothing, since they waited for its imports | It is slow if most neighbors have had half of its missing chunks for 0.6 s and twice the time until then | 0.31 s; for 15 MB, 0.70 against 0.68 s |
| Under replacements a slow node first stalled for 25 s | Each timeout requested the whole window again | The window collapses when nothing arrives, and timeouts follow the latency of late chunks | It misses at most 11 pushes. In the 15 MB load, 10 chunks are hedged instead of 98 |
| A slow region kept being the second region, and a replica defers nothing | Slowness was relative to a node's own region, and distance ranked first | A region that is late names no other delegate, but is slow | It misses at most 15 pushes. Real nodes had missed 47 to 69 of 70, and now pass a limit of 30 |
| A simulated node never fetched a payload again | Probably two slots that each deferred the other's selection | A payload that any slot selects is fetched | Shown by a unit test only |

With two regions, every write needs the slow one, which then never advances. That load once also failed `TwoRegions`, and no longer does in 120 pushes. The likely cause is the documented
end of the wait after 15 s without a chunk, which many connections on 500 KB/s reach. The fix is back-pressure on writes that wait for their second region; it is not built.

## What remains

- **The pipeline.** A stripe crosses two long paths and about four local hops, each behind a queue. That is the 0.9 s of an isolated 60 MB push.
- **Uploads are not ordered.** Several at one node share its link, and all of them end late. Only pausing the later ones' reads would change that.
- **A slow node in a region of two** is [detected](first-burst-with-a-slow-node.md) only by large payloads from other regions.
- **CPU.** In a profile, the bulk threads took about 0.045 s for each 15 MB, and tokio 0.035 s including uploads and the harness's polling. Copies are a quarter of the former, and the
  allocator under 2%. [The remaining options](bulk-transport.md#what-remains) are unchanged.
