# A delayed restore undid a pool's first deletion

- **Found by:** An independent model-run test of the other tests' leads.
- **Symptom:** `pool restore` of a pool that was never deleted sent a request, which arrived after a later deletion.
- **Cause:** To repeat the last restore, it subtracted 1 from revision 0 with saturation.
- **Fix:** The command fails without a request.
- **Test:** `testing/cases/bugs/delayed_restore_undoes_first_deletion.py`.
- **Cost:** None.
