# Callback deadlocks with DataLoader workers

- **Found by** an independent model-run test of the clients.
- **Symptom.** `train()` never returned if persistent DataLoader workers were forked while a push started. Other workers delayed the pushes by an epoch.
- **Cause.** A fork during `Popen` inherited the write ends of its pipes, so the client got no EOF until that fork exited.
- **Fix.** `os.fork` waits for a lock that the package's only `Popen` call holds. A later fork inherits only the write end of stdin, which is harmless, since a signal stops the process.
- **Test.** `python/tests/test_forks.py`, and the script `callback_deadlocks_with_dataloader_workers`.
- **Cost.** A fork waits for a concurrent spawn.
