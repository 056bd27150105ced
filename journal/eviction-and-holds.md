# Eviction and holds

The design behind the files in `bugs/` that link here. docs/reference/retention.md has the resulting behavior.

- **Scope.** The holds of a blob decide what its file may evict (`EvictionScope`). An offer and a read reach only what can be computed again.
  A lease, a record, a publisher and a pin reach retained payloads. Nothing reaches a payload that a read manifest has.
- **Unread manifests.** The replaced payloads of such a pool neither count toward the size limit nor yield to a write. They yield to the manifest itself,
  or a full disk could never learn what it may evict.
- **Uploads.** An upload lowers the reserve's target by what it lacks (`SpaceLoan`), if evictable payloads cover that. The eviction follows the acknowledgement.
  A larger upload is validated and hashed without a file, planned, and evicts for its client's next attempt.
- **Pins.** A pin or a promotion leases its replaced payloads like a rollback. Its live ones get only a hold (`LeasedBlob::is_awaited`), since a full lease reads
  back every payload once after each start.
- **Backfill.** A node asks its linked peers once what they retain, with each blob's age, and is not ready until it has copied that.

## Rejected

| Option | Why |
|---|---|
| Dropping a pinned payload for a saved write, once 3 others confirm theirs | Four full nodes can confirm each other and all drop it, unless a second protocol orders them. A pinned payload now counts like a live one |
| A second attempt for every upload that does not fit | Every push to a full disk would be sent twice, and an encoded one cannot be validated as a stream |
| Evicting ahead of time, to keep room for one upload | It evicts without any write |
| Fetching every blob that the records call retained | They name every payload that was ever replaced, so a new node would search for years of expired ones |

## Costs

- A disk fills earlier, since every node keeps the payloads of all pinned versions. A node with a smaller disk than the others then omits new payloads.
- A start waits one round trip longer for readiness, up to 2 s in a cold start, and for the retained files that it lacks: at most `--retention-percent` of its disk, and the pinned payloads.
- A pull of an earlier version gets `disk_full` on a disk that is full of expirable payloads.
- An upload above the size of all pools' models, or during a merge that occupies the reserve, is sent twice. The command line sends it up to five times.
- A manifest that is lost everywhere stops eviction in its pool until the pin is repeated or removed, on the nodes whose history lacks the version.
- The wire has two more messages and one more field. The disk format is unchanged.

## Limits

- A merge during an upload evicts for the space that the upload has borrowed, also if the upload is then refused. This comes from reading the code. A script stalled an upload of 8 MiB on one of
  3 full disks during a deactivation, and each node kept 1 of its 7 payloads, also without the upload: the saved write that starts a merge evicts for the whole headroom, which is larger than that loan. It should show only
  where a quarter of the disk is smaller than the models.
- An upload that is too large for the reserve evicts before its values are compared with the base and with earlier merges, since that needs its file.
- A pin or a promotion evicts for its model only if the entry node holds all payloads of the version.
- Only the entry node checks the space of a new pool, a fork or a restore.
- The backfill asks only linked peers. In a large fleet it can miss a payload that was replaced before it had spread, unless a pin has it.
