# A signal ended Python's `follow` without an error

- **Found by:** an independent model-run test of merges and readers, by reading.
- **Symptom:** After SIGINT or SIGTERM to its process, the generator stopped, and the output was no longer updated.
- **Cause:** A follower exits with status 0 on those signals.
- **Fix:** The generator raises `ClientError` if its process exits before it is closed.
- **Test:** `test_follow_raises_if_a_signal_stops_its_process` in the Python tests.
- **Cost:** None.
