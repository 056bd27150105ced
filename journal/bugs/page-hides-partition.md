# The page showed a cut-off node's listings as current

- **Found by:** an independent model-run test of the fleet page in a browser.
- **Symptom:** Three tabs showed a retracted contribution as live and an old channel, with a fresh time.
- **Cause:** Only the health tab listed the nodes that had not answered.
- **Fix:** Every tab has a notice while 3 nodes or more are silent, which is enough for a write.
- **Test:** `test_says_on_every_tab_that_its_node_is_cut_off` in `python/tests/test_fleet_page.py`.
- **Cost:** A large fleet with 3 dead machines has the notice too.
