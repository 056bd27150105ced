# Grown disk keeps old retention limit

- **Found by** an independent model-run test of operations.
- **Symptom.** After the disks had grown, a deleted pool was evicted at once.
- **Cause.** The limit was computed only at the start.
- **Fix.** It is read each second, and before records are stored.
- **Test.** The script `grown_disk_keeps_old_retention_limit`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
