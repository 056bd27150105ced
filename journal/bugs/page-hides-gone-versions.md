# The page did not say which versions are gone

- **Found by:** an independent model-run test of the fleet page in a browser.
- **Symptom:** The badge `payloads missing` had no explanation, and a removed pin's gone version had no mark.
- **Cause:** The history explained only `gone`, and the pins had no column for their models.
- **Fix:** The history explains the badge, and the pins show their models' availability. The page does not ask the fleet for each payload,
  so it says only that another node may have it.
- **Test:** `test_marks_gone_versions_of_removed_pins_and_finds_combining_accents` in `python/tests/test_fleet_page.py`.
- **Cost:** One request for each removed pin every 30 s.
