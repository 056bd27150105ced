# Live model hangs beside forked worker

- **Found by** an independent model-run test of the clients.
- **Symptom.** Beside a `DataLoader` worker, a refused update or `close()` blocked every request.
- **Cause.** `follow-tensors` handles no signal while it reads an answer, and the worker's copy of the pipe prevented EOF.
- **Fix.** Every command's standard input is a socket, whose shutdown gives EOF whoever else has it. Only the process that started the command shuts it down.
- **Test.** `test_a_fork_does_not_delay_the_stop_of_a_live_model`, `test_a_fork_that_closes_its_copy_of_a_follower_does_not_stop_it`.
- **Cost.** None.
