# Nodes served a part of a pool that they had just learned of

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Empty nodes that started before all nodes with data published 41 of 50 contributions as their first version.
- **Cause:** A pool's first version requires what is live when its publisher starts. After the catch-up, that start came with the creation record,
  before the pool's other records.
- **Fix:** The publisher starts once no responsive peer is known to have records that the node lacks, or that it lacked when it stored the creation.
  The same holds for a pool that a heal brings. Waiting for a majority of the seeds was rejected, since a new fleet with dead seeds would never start.
- **Test:** `a_pool_that_arrives_after_the_catch_up_starts_with_all_of_its_records`, and the script of this name.
- **Cost:** Under writes, a new or restored pool's first version can wait for one heartbeat. Such nodes are ready meanwhile.
