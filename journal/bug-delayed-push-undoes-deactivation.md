# A delayed push undoes the deactivation of a staged contribution (open)

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** An admin's delayed `push --slot` makes a staged contribution live after a later deactivation.
- **Cause:** The push names the slot's head, which that deactivation does not change.
- **Fix:** None has been tried. A push of known tensors could also name the contribution's head.
- **Test:** `testing/cases/bugs/delayed_push_undoes_deactivation.py`, which is expected to fail.
