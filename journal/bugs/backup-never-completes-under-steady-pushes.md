# No backup finished under steady pushes

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `backup create` failed after 2 minutes at a ready node that served each push after 12 s.
- **Cause:** It read the records again every 10 s, and so always awaited newer payloads.
- **Fix:** [It keeps one reading](../backups-under-load.md), unless a later record has removed a payload that the node lacks.
- **Test:** System tests `backup::busy_node`, and `testing/cases/bugs/backups_fail_under_load.py`.
- **Cost:** None.
