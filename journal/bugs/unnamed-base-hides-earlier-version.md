# An unnamed base hides an earlier version

- **Found by:** reading the fixes for lineage.
- **Symptom:** A pool whose base equalled an earlier version, without its digest in the header or the config, counted as no fold. A retraction did not mark it.
- **Cause:** Each compared version cost a pass over the upload, so only the served ones were compared.
- **Fix:** The candidate models differ only in the digest in their header. `ModelHasher` hashes the base once, and then only the first chunk and its path to the root for each version. So the node compares the last 10,000 versions of 16 pools. That replaces the samples of the served models.
- **Cost:** One more pass over each new base, if a pool with a base of that size has a version with contributions, and a hash of 256 KiB for each version. It was not timed.
- **Test:** `test_an_unnamed_base_equals_a_version_that_is_no_longer_served` and `suffix_hashes_give_the_hash_for_any_prefix`. `test_refuses_weights_of_the_previous_base` had relied on the gap, and now creates its second pool before the equal version exists.
