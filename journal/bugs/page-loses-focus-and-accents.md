# The page lost the focus, and missed combining accents

- **Found by:** an independent model-run test of the fleet page in a browser.
- **Symptom:** Selecting a pool named `error` moved the keyboard focus, and `café` did not find a label with a combining accent.
- **Cause:** The fragment `#error` names an element of the page. The search compared code points.
- **Fix:** The page's own fragments have a slash after the pool. The search normalizes both texts.
- **Test:** `test_marks_gone_versions_of_removed_pins_and_finds_combining_accents` in `python/tests/test_fleet_page.py`.
- **Cost:** None.
