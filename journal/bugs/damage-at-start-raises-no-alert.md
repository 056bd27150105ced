# `CorruptFiles` missed the damage that a start found

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** No alert fired if the previous process had exported the same count.
- **Cause:** `increase` cannot see what a process has counted before its first scrape. The rule of `Divergence` had the same gap.
- **Fix:** Nodes export `mergemesh_first_scrape_age_seconds`. Both alerts also fire for a count above 0 while that age is within their range.
- **Test:** "counts from before a first scrape fire" in `deploy/alerts.test.yml`, and the script `damage_at_start_raises_no_alert`.
- **Cost:** One series for each node.
