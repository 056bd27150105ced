# A pull mixed the files of two pools

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** After a failover, a directory had a new pool's config and the weights of its deleted namesake.
- **Cause:** Each request named the pool without its generation.
- **Fix:** `pull` and `watch` resolve the generation once.
- **Test:** `a_pull_does_not_continue_with_a_later_pool_of_the_same_name` in the system tests.
- **Cost:** One more request. Such a pull fails with `pool_not_found`.
