# Shared merges exceeded their memory

- **Found by:** an independent model-run test of merges.
- **Symptom:** Five nodes that were limited to 768 MiB aborted, without a fault.
- **Cause:** Each session kept the patch of every stripe that it had reported, outside the cache's limit. The cache did not count a patch
  until its next stripe.
- **Fix:** Sessions hold weak references, and the cache evicts after each patch too. A patch that is fetched after its eviction is computed
  again. Waiting for the fetch instead could block an owner behind its slowest requester, and spilling to the disk fails when that is full.
- **Test:** `a_patch_evicts_older_stripes_with_their_patches` in `crates/node`, and `testing/cases/bugs/shared_merge_exceeds_memory.py`.
- **Cost:** An owner with little memory computes a stripe again for a slow requester.
