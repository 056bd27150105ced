# A team filled a version's keys to keep a score out

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** After a team had set 1,024 keys, the evaluator's failing score got `too_large`, and the team promoted.
- **Cause:** Qualified keys counted toward the limit.
- **Fix:** Only plain keys count.
- **Limit:** Suffixes count toward a record's size, so a write near 48 KiB of another team's keys gets `too_large`.
- **Test:** The script of this name.
