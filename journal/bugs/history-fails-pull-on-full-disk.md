# The history of replaced versions failed a pull on a nearly full disk

- **Found by:** the developers, by reading.
- **Symptom:** A pull failed although its model fitted, and so kept a retracted delta. Each failed update also added the same version to the history again.
- **Cause:** The history, of up to 4 MiB, is written before the output's rename, and its error ended the pull.
- **Fix:** An empty file first marked the history as incomplete. [Declared parents](../lineage.md#declared-parents) have since replaced the history.
