# An orphaned hook mislabeled a server

- **Found by** an independent model-run test of the clients.
- **Symptom.** After a follower's restart, its earlier hook labeled the new weights with a retracted version's digest.
- **Cause.** The follower killed only `/bin/sh`, and nothing after SIGKILL.
- **Fix.** A watchdog shell holds the output's lock, and kills the command's [session](command-under-timeout-outlives-follower.md) when its pipe from the follower closes. Passing the lock to the command was rejected, since a server that it starts would block every later update.
- **Cost.** The command cannot open `/dev/tty`. A follower that stops during the vLLM hook leaves the server paused until the next follower's hook. A request that a server has already received may still finish.
- **Test.** `a_running_command_ends_with_its_follower` and `a_process_that_a_finished_command_has_started_continues_and_blocks_no_update` in the system tests.
