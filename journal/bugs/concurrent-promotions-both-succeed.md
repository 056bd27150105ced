# Two promotions with one `--expect` both succeeded

- **Found by:** An independent model-run test of write semantics.
- **Symptom:** Both commands exited with 0 through one node, and the channel had only one of the versions.
- **Cause:** The second plan did not see the first promotion's record, which was in phase two.
- **Fix:** A write waits for the records of writes in phase two on its topics.
- **Test:** `a_write_waits_for_a_conflicting_one_in_phase_two` in `write/tests/guards.rs`, and `testing/cases/bugs/concurrent_promotions_both_succeed.py`.
- **Cost:** Conflicting writes at one node commit in turn; see [write-guards.md](../write-guards.md).
