# An unreadable block of the history stopped a pool

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Every merge failed, while `/readyz` stayed 200.
- **Cause:** A version is published only once it is in the history, whose read failed.
- **Fix:** The history treats a bad block as damage, as the record log does.
- **Test:** `testing/cases/bugs/unreadable_history_block_stops_node.py`.
- **Cost:** The later versions of that segment are forgotten on this node.
