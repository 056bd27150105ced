# A repeated staging undid a replacement

- **Found by:** An independent model-run test of client histories.
- **Symptom:** A staged push of a live contribution arrived again after its replacement, and made it `inactive`.
- **Cause:** A staging that changed nothing stored no request id.
- **Fix:** It stores the id in a `Keep` without heads.
- **Test:** `a_staging_that_changed_nothing_does_not_undo_a_later_replacement` in `write/plan/tests/concurrency.rs`, and `testing/cases/bugs/repeated_staging_undoes_replacement.py`.
- **Cost:** One small record for each such staging.
