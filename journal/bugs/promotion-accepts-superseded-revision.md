# A node promoted a retracted revision

- **Found by:** Simulation seed 962005500 with `--sharing --chains`, on 3e43869e.
- **Symptom:** A node with the records of revision 1 of a payload, and none of revision 0, promoted a version with revision 0.
- **Cause:** The check looked up the revision's own record. The versions' descriptions, their availability, variants and the rollback states did the same.
- **Fix:** All five use `OrSet::is_retracted`, which knows that a later revision proves the retraction.
- **Test:** `refuses_to_promote_a_revision_that_only_its_successor_shows_as_retracted` in `write/plan/tests/repetitions.rs`.
- **Cost:** None.
