# A delayed request undid a repeated pin, unpin or restore

- **Found by:** An independent model-run test of the core.
- **Symptom:** A buffered `unpin`, `pin --repin` or `pool delete` took effect after the opposite command had succeeded. A pinned model with a retracted contribution was lost. A delayed `pin` also took a name that had since been pinned to another version and unpinned.
- **Cause:** A write that changed nothing stored nothing, so the delayed request's revision stayed current. Revisions count for each name and digest.
- **Fix:** A pin's name and a pool have a head. A request with the current head always stores a record. An unpin of an older revision than the live one gives `conflict`. See [the design](../unchanged-pins-and-restores.md).
- **Test:** `write/plan/tests/repetitions.rs`, and `refuses_a_delayed_request_after_an_opposite_command_that_has_changed_nothing` in `crates/cli/tests/system/versions.rs`.
- **Cost:** `pin` reads the listing first. A repeated command stores a record, which the audit does not list, and must pass the pool's policy. The fix needs a finalized fleet.
