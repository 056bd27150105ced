# A team replaced an admin's failing score

- **Found by:** an independent model-run test of suspected weaknesses.
- **Symptom:** A team overwrote `accuracy=0.2` with 0.99, and so met the policy's requirement.
- **Cause:** Any writer could write any key.
- **Fix:** Only a key's author, or an admin, writes it again. That covers texts such as `nan`, and an equal value, which would pass the key to its writer.
- **Cost:** Two teams cannot share a key of one version. A team can still be the first to set a required key, and then only an admin corrects it. In a partition the higher sequence wins, whoever wrote it.
- **Test:** `a_team_writes_no_key_of_another_author`.
