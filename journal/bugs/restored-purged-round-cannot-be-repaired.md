# A backup drops the folded payloads of a purged round (open)

- **Found by:** an independent model-run test of the fixes for backups.
- **Symptom:** After the recovery of a purged round, its repair gives `version_gone`.
- **Cause:** The backup keeps folded payloads only for rounds that are not purged.
- **Options:** Keep them as long as that round's other objects. No fix has been tried.
- **Test:** `restored_purged_round_cannot_be_repaired`, an expected failure.
