# A spared pin could not be pinned again after its removal

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The unpin's retry gave 404, and `pin --repin` always failed.
- **Cause:** The pin had its raised revision only while it was live.
- **Fix:** A removed pin has the revision of its unpin.
- **Test:** `an_unpin_spares_the_concurrent_pin_of_another_team` in `crates/protocol/src/write/plan/tests/concurrency.rs`.
- **Cost:** None.
