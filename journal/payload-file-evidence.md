# The evidence for deleting or confirming a payload file

Seven losses of acknowledged payloads in 3e43869e had one cause. Eight places in the state machine emitted `DeleteFile`, each with its own idea of when
another copy was good enough: a newer upload, a link that had been verified at any time since the start, or a failed fsync.

## The rule

A file that was ever durable, or that a start has found, is **confirmed**. It is deleted only if its payload has no hold, or if another file of that payload is
durable and decoded, and has been read back with its base and every link since both files exist. An I/O error is no evidence.

`Context::delete_file` is the only place that emits `DeleteFile`. It takes the evidence, and refuses to delete a confirmed file as unconfirmed: a build with
debug assertions panics, and another keeps the file.

## Every place that deletes, truncates or replaces a payload file

In the state machine:

| Place | File | Evidence | Assertion |
|---|---|---|---|
| `Core::delete_blobs` | The held or partial file, and all alternate copies | The collector has found no hold, or only one that yields | No pool references the payload, and no held file depends on it |
| `AlternateCopies::delete_superseded_files` | Alternate copies: the old file of a rebase, a repeated upload, a second file of a start, an earlier form | The held file is decoded, and it, its base and its links are durable and have been read back since both files exist | The condition is the only source of `Superseded` |
| `AlternateCopies::retire_file` | The file of a transfer that changes its form, or that an upload ends | This process created it, and never held it | Not confirmed |
| `Transfer::delete_file` | The file of a transfer that starts again | Its creation, its seal or its first fsync has failed, or a scan finds it missing | Not confirmed |
| `Transfers::handle_file_created` | An empty file | Its transfer has ended | Not confirmed |
| `Transfers::rename_transfer` | The chunks of an upload whose payload the node has | No record names an upload's key | |
| `Core::handle_file_rebased` | The output of a rebase | Its payload was deleted, or its base lost, meanwhile | Not confirmed |

A file stops being confirmed without a deletion only if a scan without an I/O error finds it missing, or finds no valid chunk in a partial file of a start.

In the store and the driver:

| Place | Action | Evidence |
|---|---|---|
| `TemporaryPath::drop` | Deletes an upload, a staged model or the output of a rebase | The state machine has never had the file |
| `BlobStore::open` | Deletes a partial file | A final name has the same file id |
| `BlobStore::identify_partial_file` | Deletes a partial file | Its reads succeed, and it has no trailer, so nothing names its payload |
| `BlobStore::write_chunk` | Overwrites a chunk, and gives the file its partial name until the next fsync | The new bytes match the chunk's hash. After a read error they are the same bytes, and the write lets the device replace a bad block |
| `check_final_file`, `label_file`, `write_chunk_hashes` | Write the trailer or the chunk hashes | The final name, or bytes that match the blob's hash, determine them |
| `Pack::open` | Erases a slot, or punches a hole for a segment | It was read without an error, and has no blob that matches its hash |
| `Pack::commit_blobs` | The same | `DeleteFile`, or the drop of an upload |
| `Pack::restore_missing_file` | Writes a pack again that another program has deleted | Every segment was read from the open descriptor |

Nothing truncates a payload file. A pinned model shares its inode with a served one, which `BlobWriter::overwrite` therefore refuses to reuse.

## Options

**An upload of a held payload.**

| Option | Result |
|---|---|
| Replace the held file, after a read-back of the new chain | A bit that flips in the link just afterwards still destroys a copy that never needed it (seed 961001211). A refused push also changes how another pool's payload is stored |
| The driver reads the held file back, and drops the upload if it is intact | Two read-backs for each duplicate, a decision that the simulation does not run, and one more path for pins |
| **The upload is an alternate copy** | Chosen. The write's own read-back decides, and the code for second files of a start is gone |

A file that 3e43869e has rebased against a damaged base passes every read-back, and a new upload used to replace it. So an upload in another form makes the node
decode the held file again. Marking that file as undecoded failed in 7 of 300 seeds: it saved a binding with one verifier, and ended a concurrent write's lease in
phase two. The repeated decoding therefore delays only the deletion of the upload.

The later deletion of a rebase's old file made a node start a second rebase for the same shortage. Such a rebase now waits for that deletion.

**What a replica reads back.** A new push is decoded on each replica, but a decoding reads only the parts of the base and the links that its frames use. Links are
small, and only the encoding makes the payload depend on them, so every push reads them back. Reading the whole base at each push would make an adapter of 16 MB cost
gigabytes on each replica, and it is the pool's creation that confirms the base. A duplicate has no decoding, so it reads the base too. The scrub covers the rest.

**Who gets a retracted link.** A message in which the receiver names the dependent would let the sender check each request, but nodes of the previous release don't send
it, and the sender knows from its own files that a needed payload depends on the link. A receiver asks only once it has the dependent's file.
