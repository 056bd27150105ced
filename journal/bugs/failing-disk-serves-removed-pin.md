# A node whose disk failed served a removed pin

- **Found by:** an independent model-run test of operations.
- **Symptom:** It served a pin after its removal, and a channel without naming its retracted contribution.
- **Cause:** Removals that the disk had not stored affected only `latest`.
- **Fix:** An overdue unpin or deletion makes the version `catching_up`, and an overdue retraction counts like a stored one.
- **Test:** `testing/cases/bugs/failing_disk_serves_removed_pin.py`.
- **Cost:** While an unpin is overdue, the node also refuses another pin or a channel of that version.
