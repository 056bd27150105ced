# A duplicate confirmed a copy that was damaged on the device

- **Found by:** an independent model-run test of storage.
- **Symptom:** A repeated push named two replicas whose files had a flipped bit below the page cache. The survivor then lost the payload.
- **Cause:** `scan_blob` emitted `ScanFile`, which reads the page cache.
- **Fix:** It emits `ScrubFile`, which reads the device. That covers every read-back for a write, also of a base after a start.
- **Test:** The assertion on the effect in `crates/protocol/src/blobs/tests.rs`, and `testing/cases/bugs/duplicate_confirms_page_cache.py`.
- **Cost:** A duplicate's replicas read the payload from the disk, also if it is cached.
