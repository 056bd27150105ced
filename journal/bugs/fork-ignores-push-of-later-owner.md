# A fork ignored the push of a later owner

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A team's first push to a fork said `live` and stored nothing.
- **Cause:** The fork staged every owner of the source, so the push was a duplicate.
- **Fix:** A fork copies the first owner, and the teams that have a slot in the version. See [the design](../version-slots.md).
- **Test:** `testing/cases/bugs/fork_ignores_push_of_later_owner.py`.
- **Cost:** Any other owner must push to the fork before it can activate the contribution there.
