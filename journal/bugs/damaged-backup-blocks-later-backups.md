# One damaged object blocked every later backup and restore

- **Found by:** an independent model-run test of the user guides.
- **Symptom:** After the loss of a list of records, a purged pool's payload or the manifest, `create` and `restore` failed for good.
- **Cause:** Both stopped at the first object that they could not read.
- **Fix:** The manifest and the records have a second copy. `create` replaces or drops a damaged object with a warning, and `restore` restores the rest and names what is lost. A read error is no evidence of damage.
- **Test:** System tests `backup::damage` and `backup::formats`.
- **Cost:** The records are stored and read twice.
