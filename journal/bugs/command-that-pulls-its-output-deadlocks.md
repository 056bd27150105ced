# A command that pulled its own output deadlocked

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** `--exec 'check || mergemesh pull --version good --output OUTPUT'` never ended.
- **Cause.** The inner pull waited for the lock of its own command.
- **Fix.** `MERGEMESH_OUTPUT_LOCK` names the watchdog's descriptor of the locked file, and a pull that would wait for that file fails. The path ends with the command, so a process that it leaves running may pull later. Allowing the pull was rejected, since the command would then label other weights with its digest.
- **Cost.** Release 3e43869e allowed that pull. One that loses the variable, as under `sudo`, still waits.
- **Test.** `refuses_a_pull_of_the_output_from_its_own_command` in the system tests.
