# A combined block list prevented other policy changes

- **Found by:** An independent model-run test of governance.
- **Symptom:** After each side of a partition had blocked 151 teams, `--freeze` was refused.
- **Cause:** A change sends the whole policy, and the limit of 300 teams applied to the combined list.
- **Fix:** The plan limits the list to 300 teams or its current length, whichever is greater.
- **Test:** `a_block_list_above_the_limit_may_stay_but_not_grow` in `write/plan/tests/governance.rs`, and `testing/cases/bugs/combined_block_list_prevents_freeze.py`.
- **Cost:** None. For a list that exceeds a record, see [the later fix](long-block-list-prevents-freeze.md).
