# A successful push also counted as rejected

- **Found by:** an independent model-run test of operations.
- **Symptom:** Each small push of the command line increased both `acknowledged` and `rejected`.
- **Cause:** The client first offers the payload's hash, and the node counted its `not_found`. It likewise counted the `disk_full` that only
  asks for an upload's size or its plain form, which could raise `WritesFailing` for pushes that succeed.
- **Fix:** An error that asks for the next form of the push is not counted.
- **Test:** `testing/cases/bugs/successful_push_counts_as_rejected.py`, and the test in `crates/http/src/write_counting.rs`.
- **Cost:** None.
