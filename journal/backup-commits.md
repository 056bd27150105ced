# Committing a backup

**Problem.** In `3e43869e` the manifest was an unconditional write, after which a run deleted every object that it did not name. Two overlapping runs deleted each other's objects, and both exited with 0.
One lost list of records, or a damaged manifest, ended the location for good.

**Options.** Only the last was built.

1. A lock for the whole run. `flock` ends with a killed process, but a paused one blocks every backup. S3 has no such lock.
2. A lease that expires. A paused run may continue between its check of the lease and a deletion, and S3's client has no conditional deletion. An object that is named only by its hash can be
   needed again by then, as after a rollback.
3. A conditional write of the manifest, and names that no later manifest can use.

**Decisions.**

- A run that has read manifest `N` writes `HASH.N+1.WRITER`, and may name only those and the objects of `N`. It commits only in the place of `N`, and then deletes what it does not name, up to generation `N+1`.
  No later manifest can name such an object, so a deletion is safe however late it is. A run that loses the commit starts again from the new manifest.
- The next run reuses an interrupted one's objects, since they have its generation. The writer's random id keeps two runs from sharing a directory's staging file, which one of them could rename half written.
- A directory has no conditional write. `flock` around the comparison and the write failed: under slow fsyncs a run was paused while it held the lock, and the next one waited for it.
  A run now stages its manifest, deletes every other staged one, compares and renames. A paused run's rename then fails.
- The lease remains, only so that hourly runs don't all copy a first backup of many hours. It compares no clocks, and safety does not depend on it.
- A name without a generation may be another program's, so such an object is deleted only if a manifest has named it. What an interrupted run of `3e43869e` has left therefore stays.
- The manifest and the records have two copies, since their loss would cost every other object. They are small beside one payload.
- A restore that has lost a needed payload leaves a usable directory and exits with 1. With 0, a drill would pass.
- A retraction in one pool no longer deletes what a purged pool had live. Records have no order that tells whether it followed the purge. The manifest lists the pruned pools, so that they keep nothing later.
