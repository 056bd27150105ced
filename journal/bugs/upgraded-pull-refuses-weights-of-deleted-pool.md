# Upgraded pull refuses weights of deleted pool

- **Found by** an independent model-run test of the fixes.
- **Symptom.** `pull` refused an earlier release's weights of a deleted pool.
- **Cause.** Neither an inventory nor a manifest showed that they were unedited.
- **Fix.** Unlisted weights with exactly the header of a merge are replaced. A hard link keeps them, since they may have been edited in place.
- **Test.** `pull_replaces_unlisted_weights_of_a_deleted_pool_and_keeps_a_backup`.
- **Cost.** The space of one model until the user deletes the link. A file system without hard links still gives a refusal.
