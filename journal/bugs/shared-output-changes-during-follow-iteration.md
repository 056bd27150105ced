# The output of `Client.follow` changed during an iteration

- **Found by** an independent model-run test of the clients.
- **Symptom.** After a few hundred iterations beside a second follower, the output changed inside every later loop body.
- **Cause.** The follower printed a result before it took the output's lock. If the other one wrote in between, it skipped the command that reads the acknowledgement, so each later command read an earlier one.
- **Fix.** With `--exec`, a result is printed under the lock, and only if its command runs.
- **Test.** `prints_no_result_whose_output_was_replaced_before_its_command` in the system tests.
