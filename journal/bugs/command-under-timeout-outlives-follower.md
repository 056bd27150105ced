# A command under `timeout` outlived its follower

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** The orphan loaded the next version under a retracted version's digest.
- **Cause.** `timeout` creates its own process group, which the watchdog did not kill.
- **Fix.** The watchdog kills every process of the command's session, and holds the lock until they have ended.
- **Cost.** It reads `/proc`. A process that calls `setsid`, or that belongs to another user, survives.
- **Test.** `a_running_command_ends_with_its_follower` in the system tests.
