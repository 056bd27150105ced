# A backup dropped the folded payloads of a purged round

- **Found by:** an independent model-run test of the fixes for backups.
- **Symptom:** After the recovery of a purged round, its repair gave `version_gone`.
- **Cause:** The backup kept folded payloads only for rounds that are not purged.
- **Fix:** They stay as long as that round's other objects, unless their own pool retracts them.
- **Cost:** Their space, until `--prune-deleted-pools`.
- **Test:** The system test `the_folded_payloads_of_a_purged_round_stay_until_their_retraction_or_its_pruning`.
