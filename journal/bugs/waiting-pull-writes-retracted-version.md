# A pull that had waited for a command wrote a retracted version

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** An output gained a contribution that was retracted during the wait, and a second follower ran its command for it.
- **Cause.** The pull kept the version that it had selected before the wait.
- **Fix.** An update that finds a running command discards its files, releases its other locks, waits, and selects the version again. A plain pull keeps the output's lock meanwhile, so that it waits only once. Comparing the output with each event was rejected, since followers of two channels would replace each other's version without end.
- **Cost.** A second download after each wait. A follower whose download is longer than the gaps between another follower's commands can wait repeatedly. A plain pull can still finish a download that a retraction overtakes.
- **Test.** `selects_the_version_again_after_a_wait_for_a_command` in the system tests.
