# A delayed creation created a deleted pool again

- **Found by:** An independent model-run test of write semantics, and one of clients.
- **Symptom:** An attempt of `pool create` arrived after the deletion, created an empty generation, and made `pool restore` fail.
- **Cause:** The request named nothing that it had observed. It cannot name a generation, which depends on the recipe's hash that the node computes.
- **Fix:** It names how often pools of that name were deleted.
- **Test:** `a_delayed_creation_does_not_create_a_deleted_pool_again` in `write/plan/tests/concurrency.rs`, and `testing/cases/bugs/delayed_creation_blocks_restore.py`.
- **Cost:** One more request for each `pool create`.
