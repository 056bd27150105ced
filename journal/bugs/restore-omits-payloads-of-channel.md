# A restore did not check the replaced payloads of pins and channels

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** A restore listed nothing as missing, and `rollback production` then gave `version_gone`.
- **Cause:** Only a version's manifest lists its contributions, and the plan leased just the files that records name.
- **Fix:** The entry node fetches and reads the manifests first. The plan leases their replaced payloads, and carries their records.
- **Test:** `a_restore_leases_the_replaced_payloads_of_pinned_versions`, and the script of this name.
- **Cost:** A restore needs `--allow-missing` if such a payload is gone, and takes 8 s longer if a manifest is.
