# Invalid upload evicts channel payloads

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** An invalid or duplicate upload evicted a channel's payload on its entry node.
- **Cause.** The upload evicted before its validation.
- **Fix.** It borrows from the reserve, and evicts once it is saved.
- **Test.** The script `invalid_upload_evicts_channel_payloads`, and `full_disks_evict_only_for_valid_pushes`, on ext4, XFS and tmpfs.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
