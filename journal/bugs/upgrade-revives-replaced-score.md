# An upgrade revives a replaced score (open)

- **Found by:** an independent model-run test of the fixes of scores.
- **Symptom:** Under 3e43869e, a team sets `score=1`, and an evaluator corrects it to 9. Upgraded nodes also list `score!TEAM=1`, and refuse a promotion under `score>=5`.
- **Cause:** [Each team has its own register](partition-drops-failing-score.md), and a sequence does not show which writes its client has read.
- **Considered, not implemented:** A write could replace the only write with the preceding sequence. But a node that lacks a concurrent write with that sequence would then hide a failing score, and pass the promotion.
  Undoing the registers would restore that wrong answer too, which is worse than this refusal.
- **Test:** `upgrade_revives_replaced_score`, an expected failure.
