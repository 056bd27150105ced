# The scrub missed a wrong rebase of 3e43869e

- **Found by:** reading the code of rebases.
- **Symptom:** A file that 3e43869e had rebased against a damaged base stayed undecodable after the upgrade, and its node counted as a holder. That concerned inactive and replaced payloads.
- **Cause:** The scrub verifies the stored bytes, which match their hash. Only a decoding shows the damage.
- **Fix:** In a directory without the file `rebases-verified`, the scrub also decodes each file that is encoded against a base alone. The node creates that file once all have decoded and the fleet is finalized, since until then 3e43869e may run on the disk again.
- **Cost:** That scrub reads a base for each such file, within its usual rate. It repeats at each start until the finalization, and once after a restore from a backup.
- **Test:** `the_first_scrub_after_an_upgrade_decodes_each_file_that_may_be_a_wrong_rebase`, and the script `scrub_misses_rebase_of_previous_release`.
