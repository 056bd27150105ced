# A repeated unpin removed a later pin

- **Found by:** An independent model-run test of write semantics.
- **Symptom:** The request of an unpin of an unpinned name was delayed, and then removed a new pin of that name.
- **Cause:** Without a live pin, the command sent neither a digest nor a revision.
- **Fix:** It names an unpinned version and its revision, and the write confirms all of the name's unpins.
- **Test:** `testing/cases/bugs/delayed_unpin_removes_later_pin.py`.
- **Cost:** None.
