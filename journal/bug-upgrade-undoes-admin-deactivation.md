# A team's write at an earlier release undoes an admin's deactivation (open)

- **Found by** an independent model-run test of the fixes.
- **Symptom.** During an upgrade, a team changes a weight at an old node. Afterwards every node serves the deactivated contribution, with `conflict`.
- **Cause.** Nothing cancels a selection of an earlier build, so that [stored winners stay](bug-upgrade-cancels-reactivated-contribution.md).
- **Fix.** None has been tried.
- **Test.** The script of this name, which is expected to fail.
- **Cost.** None.
