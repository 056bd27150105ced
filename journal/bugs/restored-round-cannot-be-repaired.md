# A restored round could not be repaired

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a restore from a backup, `pull --version FOLDED --without ID` gave `version_not_found` if the old round had changed since the fold.
- **Cause:** Only the version history had the folded version's set, and a backup has no history.
- **Fix:** If no history has the origin of a variant, the node rebuilds its set from the fold's ancestry records, and verifies it against the digest. That needs no new record, so it also covers earlier folds and backups.
- **Limit:** Those records have no weights, so the node tries those of the adds, and those of the last slot writes. Other weights needed [a further fix](reweighted-round-cannot-be-repaired.md).
- **Test:** The system test `a_folded_version_can_be_repaired_without_any_history`.
