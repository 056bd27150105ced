# A slow store of a resubmission stopped pins and channels

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** They gave `catching_up` for an unpin that nobody had sent.
- **Cause:** The check for overdue removals took every other kind for a deletion.
- **Fix:** It lists the kinds of deletion.
- **Test:** `testing/cases/bugs/slow_resubmission_stops_channels.py`.
- **Cost:** None.
