# A node aborted under a limit on its address space

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With `LimitAS=2G` on 32 cores, a few pushes aborted a node that used about 100 MB.
- **Cause:** The node allowed one glibc arena for each thread. Each maps 64 MiB, while the memory budgets take the whole limit as usable.
- **Fix:** The arenas get at most an eighth of `RLIMIT_AS`.
- **Test:** `arenas_map_at_most_an_eighth_of_a_limited_address_space` in `crates/node/src/memory.rs`, and the script `address_space_limit_aborts_node`.
- **Cost:** Threads share arenas if the limit is below 512 MiB for each thread.
