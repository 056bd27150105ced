# A shared output changed while a command ran

- **Found by** an independent model-run test of the clients.
- **Symptom.** With two followers of one directory, a server loaded a later version under the earlier digest, and kept a retracted delta.
- **Cause.** A follower held no lock during `--exec`.
- **Fix.** The command runs under a shared lock of the weights' file, and under that lock the follower checks the digest again. A pull takes the lock alone before it changes anything. The directory's lock was rejected, since it lasts for a whole download and needs a writable directory.
- **Cost.** The slowest command of an output delays all its followers, also for a retraction. A pull of 3e43869e does not wait.
- **Test.** `no_pull_changes_the_output_while_its_command_runs` and `repeats_no_command_for_a_version_that_the_output_no_longer_has` in the system tests.
