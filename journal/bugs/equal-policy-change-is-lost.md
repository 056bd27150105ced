# A policy change was lost if the other side had undone an equal one

- **Found by:** An independent model-run test of governance.
- **Symptom:** After a heal, a blocked team pushed again, and the policy showed no conflict.
- **Cause:** A change's id covered only its head and its policy, so the second change counted as a retry of the one that had been undone.
- **Fix:** The id also covers a `request_id`, which the command line and Python send. Concurrent changes of `promoters` had a similar loss: an unset value counted as the less strict one, although the list also grants a right.
- **Test:** `a_change_holds_if_the_other_side_has_undone_an_equal_one` and `a_concurrent_change_does_not_restore_an_unset_promoter` in `crates/crdt/tests/policy.rs`, and `testing/cases/bugs/equal_policy_change_is_lost.py`.
- **Cost:** 33 bytes in each policy record. Nodes of release 1060378 refuse the parameter, so clients are upgraded after the nodes. An HTTP request without it cannot be told from a retry.
