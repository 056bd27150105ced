# A repeated `promote --previous` returned to the bad version

- **Found by:** An independent model-run test of the limits that the journal and the documents admit.
- **Symptom:** After a lost response, the advised rerun moved the channel forward again.
- **Cause:** The rerun read the new head, whose previous version was the bad one.
- **Fix:** After a move back, `--previous` gives `conflict` unless it has `--expect`. A channel shows such a move by the sequences of its previous versions.
- **Test:** `testing/cases/bugs/repeated_promote_previous_undoes_itself.py`.
- **Cost:** Undoing a move back needs `--expect` or `--version`.
