# A payload's id, its stored blob and an upload's key

## Problem

`BlobRef.size` was the logical, disk and wire size at once, and a payload's id, a file's hash and an upload's random key were all
a `Hash`. Nothing showed which code would have to change to store a payload in another form.

## Options

- **Key blobs and transfers by the stored hash.** Not built. A node that fetches a payload does not know which encoding a peer
  has, and each check against the records would need the reverse mapping.
- **Key them by `PayloadId`, and describe files with `StoredBlob` (chosen).** Any encoding then satisfies a lease, a merge or
  a record. The mapping is the methods of `StoredBlob`, and is the identity today.
- **An enum of payload id and upload key as a transfer's name.** Not built: a receiver cannot tell the two apart without a tag in
  each message, and a longer message changes the simulation's timing. An upload has a provisional id instead, and
  `UploadKey` has the two conversions.
- **`PayloadId` in records, manifests and the merge too.** Not done: about 100 files name a payload's hash, and nothing there
  depends on the stored form. `PayloadId` dereferences to `Hash`, and no `Hash` becomes a `PayloadId` implicitly.

A second encoding needs `StoredBlob` to carry its payload's id and size, and an offer, a `Have` and a file's name or trailer to
carry the stored hash. A transfer now takes its stored size from the record, through `StoredBlob::for_payload`.

## Result

For seeds 0 to 99, the hash of `mergemesh-sim replay SEED --trace` is the same on 2077062 (before) and 7af4ba6 (after), once three
printed names are mapped back:

```sh
sed 's/StoredBlob {/BlobRef {/g; s/payload_id:/blob_hash:/g; s/requested_id:/requested_hash:/g'
```
