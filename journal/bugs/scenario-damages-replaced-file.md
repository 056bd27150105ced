# The scenario `unavailable-payload` left one copy intact

- **Found by:** the full fault suite at `1dae7cf5`, in which 173 of 174 cases passed at the first attempt. The scenario then failed in 6 of 8 further runs. Its quick form lacks that step.
- **Symptom:** After the second damage of every copy, node 0 never reported a pending payload, and the others repaired theirs.
- **Cause:** The scenario's. A repairing upload creates a new file and deletes the old one. The scenario found the old file on node 0, waited about 4 s for the other nodes' files, and ignored that its path no longer existed. The new file's time of modification stayed that of the upload.
- **Fix:** It looks the files up again once every node has one, and fails if it cannot damage one. The product is unchanged.
- **Test:** The scenario passed with 9 of 9 seeds. A second reader found it slightly stricter, and noted that the race is narrower but not closed.
