# Python's follow hangs on a wrong URL

- **Found by** an independent model-run review of recent fixes.
- **Symptom.** `Client.follow()` with a wrong port or scheme blocked without any output.
- **Cause.** The follower retried every connection error at its start, and the package hid its warnings.
- **Fix.** A connection error at the start is final unless the output has a model. The package logs the follower's warnings.
- **Test.** `test_a_first_follow_raises_if_no_url_accepts_a_connection` and `test_follow_logs_the_warnings_of_its_process`.
- **Cost.** A follower without a model exits if it starts while all of its nodes are down.
