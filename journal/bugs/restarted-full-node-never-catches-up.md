# A node that started on a full disk never caught up

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** It had missed more records than its reserve holds. It evicted nothing and served no pool, even after a purge.
- **Cause:** Evictions waited for the catch-up, which waited for the space. Only retracted payloads were exempt.
- **Fix:** Once each record of a peer is stored or in the backlog, the node reads its pins' manifests, evicts as a running node does, and deletes the blobs
  without a hold. It spares those that the backlog names, and for 60 s those of no known pool.
- **Test:** The two tests `a_blocked_catch_up_*`, and the script of this name.
- **Cost:** The node may evict a payload that a record in its backlog pins or selects. That write has 3 other holders, so it fetches the payload again.
