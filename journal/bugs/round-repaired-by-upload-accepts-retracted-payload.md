# Round repaired by upload accepts a retracted payload

- **Found by** an independent model-run test of the workflows.
- **Symptom.** After `pool fork --base`, a team pushed what an admin had retracted in an ancestor.
- **Cause.** The check ran only in a pool whose base came from a fold.
- **Fix.** It runs in every pool with an ancestor, and covers an admin's deactivations too.
- **Cost.** In a plain fork, a team needs an admin for a payload that an admin has removed in the source.
- **Test.** `a_team_cannot_select_what_an_admin_has_removed_in_an_ancestor` in `crates/protocol/src/write/plan/tests/overlap.rs`.
