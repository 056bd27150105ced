# Wide adapters stalled merges

**Found by** an independent model-run test of merging.

**How it showed.** With 20 adapters of rank 128 on a matrix of 14,336 columns, each cost 10 times as much as with 10 adapters.

**Cause.** Each tile read all deltas in turn, and each read needs the adapter's whole right factor. Past the 96 MiB of the decoders' cache, every tile
decoded every factor again.

**Fix.** If the factors of a pass exceed 32 MiB, a batch of tiles reads one delta before the next. Merges, derivations and snapshots all do. The sums
are exact, so no byte changes. A larger cache would only move the limit, and reading ahead needs memory for each adapter and thread.

**Tests.** `a_large_factor_is_not_decoded_for_each_tile` counts the decodings. `any_history_gives_the_reference_bytes` varies the batch length.

**Cost.** In such a pass, each thread holds up to 32 MiB of sums outside the budget, and a small model uses fewer threads. A cancellation waits for
the batch if that updates sums in memory.
