# A pin stopped a pool on a full XFS disk

- **Found by:** an independent model-run test of storage.
- **Symptom:** At the second retraction after a pin every merge failed with ENOSPC, while `/readyz` was 200.
- **Cause:** `copy_file_range` shared the served model's unchanged blocks with the pin. Overwriting that model, the last resort on a full
  disk, then needed free space. A failed write of a model did not count as a full disk.
- **Fix:** Unchanged chunks are copied by a read and a write, so every model owns its blocks. ENOSPC from the model's file is
  `MergeFailure::DiskFull`.
- **Test:** `testing/cases/bugs/pin_blocks_retraction_on_full_xfs.py`, which `scripts/test` runs.
- **Cost:** With reflinks, a model on disk now writes the unchanged chunks that its reused file lacks. A file system that always copies on
  write still needs free space for an overwrite.
