# A fast clock shortened the retention period of a searched copy

- **Found by:** Simulation seed 970001853 on e57aa506, by `SafeEviction`.
- **Symptom:** A node with an empty disk and a clock that was ahead deleted a deleted pool's files 0.16 s before the end of their period of 30 s.
- **Cause:** Its linked peers listed no retained files, so it searched the fleet. It gave each copy the difference of its clock and the removal's timestamp as its age.
- **Fix:** Such a copy starts with age 0.
- **Test:** `a_fast_clock_does_not_shorten_the_period_of_a_copy` in `crates/protocol/src/blobs/backfill_search.rs`.
- **Cost:** Such a copy can stay for up to two periods after its removal. The clock still selects what to search for, so a node whose clock is ahead by the rest of a period
  makes no copy of a file that no linked peer lists.
