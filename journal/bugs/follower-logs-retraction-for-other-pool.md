# A follower logged a retraction for another pool

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** Followers of two pools overlapped on one output. The new one then listed an id that its model lacked, also after a restart.
- **Cause:** An append did not check the pool in the first line of the `.follow` file.
- **Fix:** A follower whose file has been taken over keeps its entries in memory.
- **Test:** `appends_nothing_to_the_file_of_another_pool`.
