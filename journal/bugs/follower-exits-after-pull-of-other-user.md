# A follower exited after another user's plain pull

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** After root had pulled twice into a service user's directory, that user's `pull --follow` exited with `Permission denied`, and the output kept a retracted contribution.
- **Cause:** Since 0f66161c a plain pull creates the `.follow` file, to which only its owner could append.
- **Fix:** A writer that may not append replaces the file with a copy of its own.
- **Test:** The script of this name.
- **Cost:** A follower that starts makes that copy outside the output's lock, so it can miss an entry that another user appends at the same moment.
