# Retractions of unpublished pushes stopped publication

- **Found by:** an independent model-run test of [the pause of retractions](retraction-stream-stops-pool.md). Release 3e43869e has the bug too.
- **Symptom:** One team pushed a delta and retracted its previous one, faster than a merge. No node served another team's push for 70 s, and all stayed ready.
- **Cause:** Each retraction discarded the running job, but a node asked for a pause only if its *published* version had a retracted contribution. A node without a first version never did.
- **Fix:** Such a node also asks for a pause when a job is discarded over 1 s plus one merge after the first one. It withdraws nothing, since its version has no retracted contribution.
- **Tests:** `a_stream_that_retracts_unpublished_pushes_does_not_stop_publication`, and the script `retractions_of_unpublished_pushes_stop_publication`.
- **Cost:** The retractions of such a stream, and others in that pool, wait for a merge. That includes the first merge of a starting node.
- **Open:** A node asks for at most 20 s, as for published contributions, so a longer merge waits for a gap in the stream. A renewal was rejected without a trial: an entry node delays a retraction by at most 20 s,
  so it would still discard that merge. `a_merge_that_outlasts_the_pause_is_published_during_a_stream_of_unpublished_pushes` is the expected failure.
