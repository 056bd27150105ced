# A second follower of one output brought a retracted contribution back

- **Found by:** an independent model-run test of the clients.
- **Symptom:** One follower removed a retracted delta, and another one, whose node lacked the retraction, wrote it back.
- **Cause:** A follower read the output's set and the `.follow` file only at its start.
- **Fix:** It reads both again before each download, and under the output's lock before it writes. If either has changed, it repeats its check.
  A channel's move is checked in the same way. An output file outside a model directory gets a lock of its own.
- **Test:** `keeps_a_write_that_another_follower_has_applied_during_its_download` in the system tests.
- **Cost:** Two reads of the `.follow` file for each update, and a manifest request after another process has written.
