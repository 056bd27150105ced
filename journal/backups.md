# Backups

**Problem.** The only backup was a file copy of a data directory. A copy of a running node may have a record without its payload, keeps retracted payloads, and
duplicates the node id. A test of it with the fleet's key joins the fleet.

**Options.** Only the second was built, and nothing was timed.

1. Admin routes. They work from any machine, but need new routes for records and stored blobs, and holds against eviction.
2. Reading the data directory without its lock. The log is append-only and a payload's final name proves its content, so the node needs no change, and a stopped node works too.
   The command derives the needed payloads from the records with `crdt`, and retries if one is pending or has just been deleted.

**Decisions.**

- One scan of a growing log can pass zeros that the node then fills, and so skip records. A second scan, up to the first one's last frame, reads a true prefix.
- The records are united with the previous backup's. Otherwise a backup from a lagging node would undo a retraction.
- There is one manifest and no older generations, which would keep retracted payloads.
- A backup first dropped a purged pool's files at the next `create`, so a scheduled run removed the only copy. It now keeps them until `--prune-deleted-pools`; a period would
  end that protection silently. Omitting the purge from the restored records would not work, since catch-up brings it back. `--restore-pool` appends a `RestorePool` record, which prevails over it.
- A failed restore first left a valid empty directory, on which nodes formed an empty fleet. The marker `restore-incomplete` now precedes every other step.
- `--as-new-fleet` requires a new key, which prevents links, and appends it to `key-fingerprints`, which makes the old key refuse the directory. It also replaces the
  `Identified` record, so that a backup of the copy cannot put test writes into the original's backup.
- `object_store` asks the instance metadata service when it has no credentials, so the command requires them in the environment.

**Limits.** Both commands hold all records in memory, and `create` reads all record segments back each time.
[Overlapping runs](backup-commits.md) and [busy fleets](backups-under-load.md) have their own files.
