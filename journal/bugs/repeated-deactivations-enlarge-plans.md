# Repeated deactivations enlarged each later write to the contribution

- **Found by:** A lead of an independent model-run review. It was reproduced only in a unit test.
- **Symptom:** Each repeated deactivation added a `Keep`, and sent all earlier ones to its replicas. Some 30,000 would exceed a message, so that even an admin's deactivation is `too_large`.
- **Cause:** A plan confirmed every `Keep` of its contribution.
- **Fix:** Of those without heads, it confirms the latest 64. Each request still stores one, since it must [fail a delayed activation](delayed-activation-undoes-deactivation.md).
- **Test:** `repeated_deactivations_do_not_enlarge_later_plans` in `write/plan/slots/tests.rs`.
- **Cost:** None.
