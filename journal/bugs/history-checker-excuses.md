# The history checker accepted errors without a fault

- **Found by:** an independent model-run review of the checks.
- **Symptom:** None in a run. `pool_not_found`, `refused`, `outcome_unknown`, `disk_full`, `not_observed` and a wait's `conflict` always passed.
  A full disk on one node excused an eviction on any other, and a lost machine was left out.
- **Cause:** The excuses named no node and no time.
- **Fix:** Each needs [its cause](../../docs/internals/fault-testing.md#errors-that-a-fault-explains). A wait's `conflict` is recorded, and needs a
  concurrent write to the slot. A lost machine fails `complete-history`.
- **Test:** The corrupted histories in `check/tests/errors.rs` and `check/tests/slots.rs` of `testing/harness/src`.
- **Cost:** A machine that starves its nodes of CPU time now fails a run with any refusal, and not only with a late one.
