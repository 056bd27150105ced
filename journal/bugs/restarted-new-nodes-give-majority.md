# A restart made new nodes count in a cold start

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** After SIGTERM and a second start, new nodes gave restored ones a majority.
- **Cause:** The shutdown saved the members before the catch-up.
- **Fix:** It saves them only afterwards.
- **Test:** `a_shutdown_before_the_catch_up_saves_no_members` in `crates/protocol/src/records/cold_start.rs`.
- **Cost:** None.
