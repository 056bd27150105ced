# Small payloads were acknowledged into a deleted file

- **Found by:** an independent model-run test of storage.
- **Symptom:** After `payloads/packed` was deleted under a running node, that node confirmed small payloads which its next start did not
  have.
- **Cause:** A write and an fsync of an unlinked file succeed, and `Pack` never compared its descriptor with the path. `RecordLog` had the
  same mistake until its next scrub.
- **Fix:** Both compare the inode after each fsync. The pack is copied from its open descriptor to a new file before the commit returns, and
  also by the scrub. The record log fails the append, and is rewritten for the retry.
- **Test:** `a_commit_and_a_scrub_write_a_deleted_pack_again` and `an_append_to_a_deleted_log_fails_until_a_rewrite` in `crates/store`.
- **Cost:** Two `stat` calls for each group commit.
