# A channel accumulated contributions past `--max-live`

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** Under `--max-live 1`, a team added one staged contribution in each promotion, until the channel had five.
- **Cause:** The count omitted the channel's unchanged contributions that were not live.
- **Fix:** It covers all of a team's contributions in the version, and may reach the limit, the team's live count, or its count in the channel's current version. That also refuses a replaced checkpoint beside its live successor.
- **Test:** `successive_promotions_do_not_accumulate_past_max_live`.
