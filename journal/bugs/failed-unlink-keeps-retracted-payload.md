# Failed unlink keeps retracted payload

- **Found by** an independent model-run test of the other tests' leads.
- **Symptom.** After one failed `unlink`, a retracted payload stayed on the disk until the next start.
- **Cause.** `delete_file` only logged the error, and the state machine had forgotten the file.
- **Fix.** The deletion is repeated every 10 s until it succeeds.
- **Test.** The script `failed_unlink_keeps_retracted_payload`.
- **Cost.** One warning every 10 s for each file that cannot be deleted.
