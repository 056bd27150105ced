# A long combined block list prevents a freeze (open)

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** With a combined block list of 1,200 names of 64 characters, `--freeze` gives `too_large`.
- **Cause:** The combined policy exceeds one record of 64 KiB.
- **Fix:** None has been tried.
- **Test:** `testing/cases/bugs/long_block_list_prevents_freeze.py`, which is expected to fail.
