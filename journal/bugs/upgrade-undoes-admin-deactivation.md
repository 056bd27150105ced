# A team's write at an earlier release undid an admin's deactivation

- **Found by** an independent model-run test of the fixes.
- **Symptom.** During an upgrade, a team changed a weight at an old node. Afterwards every node served the deactivated contribution, with `conflict`.
- **Cause.** Nothing cancelled a selection of an earlier build, so that [stored winners stay](upgrade-cancels-reactivated-contribution.md).
- **Fix.** A restriction with a request id cancels such a selection. No earlier build writes or receives one, so stored winners still stay.
- **Test.** `a_deactivation_cancels_a_concurrent_activation_at_an_earlier_release` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost.** An earlier release does not record who is an admin. So an admin's concurrent push or activation at an old node is cancelled too, and listed with `conflict`.
