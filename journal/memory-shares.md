# Caches and buffers as shares of the memory limit

**Problem.** Models, sums and downloads followed `--memory-limit`, but the other caches and budgets were constants. Each suited a node with 2 GiB, and
could end a smaller one alone.

**Decision.** `MemoryShare` lists them all, each as a fraction of the limit with its earlier size as the maximum. So a node with 2 GiB or more is unchanged. The
limit is a property of the process, like the decoders' caches, and so it is set once instead of being passed to each decoder and engine.

Below 4 GiB, the node also fixes glibc's threshold for mapping a block. Otherwise each arena keeps freed blocks of up to 32 MiB.
