# Write timeouts: refusing in 5 s, and waiting for a second region

## Late refusals

`refused` is due within 5 s when fewer than 3 nodes are reachable. In 10,000 simulated seeds, 0.35% of the refusals took
longer, and the promise had been narrowed to fit. Each late refusal of seeds 0 to 599 was printed with the state of its
replicas. A change of the protocol changes every seed's run, so the two columns are different samples.

| Refusals | Before | After |
|---|---|---|
| All | 31,055 | 28,332 |
| Late, and the entry node was paused or impaired during the write | 200 | 128 |
| Late, on a healthy entry node | 41 | 5 |

None came from the 30 s timeout for replicas that make no progress, which had been the first guess. On a healthy node the
quorum was lost after the write began, and the 4 s timeout then started anew. The 5 that remain lost it more than 3 s into
the write, and were refused within 4.2 s of that. A paused node cannot answer at all.

The simulation timed a write from the end of its upload, which hid the worst case. On real nodes behind a silent
partition, uploads of 1, 3 and 20 s were refused 5.1, 7.1 and 9.0 s after their first byte: the upload counted links as
usable until their 7 s timeout, and the write then started its own 4 s. All three are now under 5 s (`no-quorum-upload`).

| Option | Why not, or why |
|---|---|
| A deadline of 5 s for every write | It refuses a healthy write of several GB. |
| Answer a late failure with `outcome_unknown` | It only renames the failure, and the client no longer learns that nothing changed. |
| A timeout of 1.5 s throughout | Any short stall of a replica would end a long write. |
| 1.5 s of silence suffices once, at 4.5 s | Chosen. It is the last moment for a timely answer; before and after it the timeout stays 4 s. The cost: a write whose quorum is silent from 3 to 4.5 s is refused, although it might have recovered. |
| Start the timeout at the last message from two peers | An isolated node would refuse in under a second, also just before a heal. Chosen only as far back as the request's first byte. |
| Discount every stall of the entry node | A starved node would refuse late. It now gets 2 s, once, and only if its stall has already passed the deadline. Before, it refused on resuming, with all its peers reachable. |

A delayed duplicate of a replica's answer also restarted the timeout. An answer now echoes the time of its poll, from which
the 4 s count. The 1.5 s still count from arrivals, so that a replica behind a slow link is not taken for a silent one.
These changes were not measured one by one, except that the echo left the count of late refusals about equal (123 and 133).

One later seed held a write for 110 s. Its upload was corrupted on the entry node, and each replica's lost link counted as
progress, which restarted the 30 s. A failure no longer does.

## The wait for a second region

A quorum within one region waited 1.5 s for another region while any member there was not marked down. On 1,000 machines
that lasted 37 s after all regions were cut apart, since marks spread one dial timeout at a time.

| Option | Why not, or why |
|---|---|
| Remember that the last wait failed | At 50 writes a minute on 1,000 nodes, nearly every write is its node's first. |
| Stop waiting when all remote links are silent | The linked peers may have failed while their regions are reachable: 4 of 20 writes then had one region. |
| After 4 s of that silence, dial 2 random remote members, and stop waiting if neither answers in 1 s | Chosen: 0 of those 20 writes had one region. |

| Simulated partition of 1,000 nodes for 60 s | Before | After |
|---|---|---|
| Acknowledgements that took over 1 s | 109 of 140 | 2 of 144 |
| Start of the last of them | 44.0 s | 5.1 s |

The cost is 10 needless dials in a minute in which half of 1,000 nodes stall for up to 5 s at a time.
