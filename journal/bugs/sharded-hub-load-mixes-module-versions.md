# Sharded Hub load mixes module versions

- **Found by** an independent model-run test of the clients.
- **Symptom.** sentence-transformers 5.1 with transformers 4.57 loaded new shards with an old module.
- **Cause.** That release resolves the name for all shards through `/api/models`, which updated neither the load nor the cookie.
- **Fix.** That request selects the load's version as a request for the index does.
- **Test.** `modules_have_the_version_of_shards_that_are_requested_together`.
- **Cost.** Without cookies, such a load is refused.
