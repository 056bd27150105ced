# A pool that was blocked requested no further pause of retractions

- **Found by:** a model's reading of the publisher. It was shown by unit tests, and not on real nodes.
- **Symptom:** A node requests [a pause](retraction-stream-stops-pool.md), and its pool is then blocked for 20 s, as by the repair of a lost payload. It requested none afterwards, so it published only in a gap of the stream.
- **Cause:** Both kinds of request have one interval of 20 s for each publication. A blocked pool requests nothing, but its interval still elapsed.
- **Fix:** The time in which the pool is blocked postpones the interval, so a node still requests at most 20 s for each publication. A renewal after each discarded job was rejected:
  one node whose merges outlast the pause would delay every retraction of the pool.
- **Cost:** After such a block, the pool's retractions can wait for that node's next merge.
- **Tests:** `a_pause_for_published_contributions_is_requested_after_a_long_repair`, and the same for `unpublished` ones.
