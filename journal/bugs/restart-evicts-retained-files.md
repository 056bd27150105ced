# Restart evicts retained files

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** If pins kept more than the retention share, a restart evicted other pools' files.
- **Cause.** The size limit counted pinned payloads until their manifests were read.
- **Fix.** Payloads that an unread manifest may have do not count. The oracle no longer excuses them.
- **Test.** The script `restart_evicts_retained_files`, and `payloads_that_an_unread_manifest_may_have_do_not_count_toward_the_size_limit` in `crates/protocol/src/blobs/collector_tests.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
