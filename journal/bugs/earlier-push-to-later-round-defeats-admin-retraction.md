# Earlier push to a later round defeats an admin's retraction

- **Found by** an independent model-run test of the workflows.
- **Symptom.** A team made a payload live in a later round after an admin's retraction, if that round had had the payload before.
- **Cause.** The check exempted any payload that the pool knew, and covered only new adds.
- **Fix.** It covers every add, selection, pin and promotion of a team. Only a payload that is live is exempt, since the retraction lists that pool under `live_in`.
- **Cost.** If an admin has pushed the payload again and its team has replaced it, only an admin can activate it.
- **Test.** `a_team_cannot_select_what_an_admin_has_removed_in_an_ancestor` in `crates/protocol/src/write/plan/tests/overlap.rs`, and `test_a_team_names_no_version_with_what_an_admin_retracted_in_an_ancestor` in `python/tests/test_rounds.py`.
