# `push` and `merge` aborted under a limit on their address space

- **Found by:** an independent model-run review of [the node's fix](address-space-limit-aborts-node.md).
- **Symptom:** With `ulimit -v` of 2 GiB on 32 cores, both aborted for a model of under 100 MB.
- **Cause:** Only `mergemesh node` limited glibc's arenas, each of which maps 64 MiB.
- **Fix:** The arenas of every command get at most an eighth of `RLIMIT_AS`.
- **Test:** The script `address_space_limit_aborts_client`.
- **Cost:** Threads share arenas if the limit is below 512 MiB for each thread.
