# An unpin removed another team's concurrent duplicate pin

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** A team pinned a name and digest that were pinned already, and an unpin across a partition removed that acknowledged pin.
- **Cause:** A duplicate confirmed the first team's record, so the unpin had no record to spare.
- **Fix:** Each team's pin has a record of its own. The listing still names the first team.
- **Test:** `an_unpin_spares_the_concurrent_pin_of_another_team`, and the script of this name.
- **Cost:** One record for each further team.
