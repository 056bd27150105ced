# The scrub misses a wrong rebase of 3e43869e (open)

- **Found by:** reading the code of rebases.
- **Symptom:** A file that 3e43869e rebased against a damaged base stays undecodable after the upgrade, and its node counts as a holder. That concerns inactive and replaced payloads; a live one was repaired after the upgrade's restart.
- **Cause:** The scrub verifies the stored bytes, which match their hash. Only a decoding shows the damage.
- **Options:** A decoding in each scrub would read a base for every file. One decoding of each file after the upgrade needs a new marker on disk. Neither was built.
- **Test:** `scrub_misses_rebase_of_previous_release`, an expected failure.
