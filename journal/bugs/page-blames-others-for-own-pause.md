# A paused node reported every other node as silent

- **Found by:** an independent model-run test of the fleet page in a browser.
- **Symptom:** For 5 s after the node resumed, its fleet status had no other answer.
- **Cause:** The query ran before the node had opened its links again, and its result was cached.
- **Fix:** A query without any other answer is repeated once a refresh has reached a peer. A refresh fails at once without a link, which
  made the test fail now and then, so the node repeats it for up to 2 s.
- **Test:** `test_reports_no_silent_node_for_its_own_node_s_pause` in `python/tests/test_fleet_page.py`.
- **Cost:** The status of a node that is cut off takes about 2 s longer.
