# Bounding the merge's memory and concurrency, and cancelling a merge

## Problem

`--merge-memory` counted only resident accumulators, and a merge could not be stopped.

- A tile whose 128-bit sums did not fit gave its buffer to a list of spares, from which nothing took as many.
- Each pool kept its threads' buffers, 30 MB for a 16 MiB `ties` model, and a restart merged every pool at once.
- Freed sums stayed in the glibc arena of the thread that had allocated them.

Resident MB of one node, with a limit of 512 MiB. The changes were measured only together, but each row has one main cause.

| Workload | Before | After |
|---|---|---|
| 300 MiB `average`, weight 5,000, after 30 pushes | 1,417, and 35 more with each push | 623 |
| 100 MiB `ties`, an exploded delta pushed and retracted 8 times | 2,168 | 282 |
| The same after 60 idle seconds | 1,491 | 283 |
| 100 idle `ties` pools of 16 MiB | 3,035 | 90 |
| Their peak after a restart | 1,760 | 117 |
| Seconds until that restart is ready, both builds side by side, one run | 3.3 | 4.3 |

## Decisions

Only the chosen options were built.

- **Buffers of 64 KiB or more are anonymous mappings.** `malloc_trim` runs only after a quiet interval, and a fixed mmap
  threshold would also slow the transport's chunk buffers. A thread keeps two spare sets of sums, so a steady merge maps nothing.
- **All engines share one list of buffers** and one limit on scan results.
- **Jobs queue by size class**, with a slot for retractions. One semaphore would put a small pool's retraction behind a rebuild.
  Preempting by cancellation needs no estimate, but loses the work of direct merges. The estimate is too low for a job that finds a
  payload to subtract missing; that job takes one of its class's four slots for a whole rebuild.
- **A parallel step gets half of what remains of twice `--merge-threads`.** With a strict limit, a large retraction would run on
  one thread beside another pool's rebuild. With equal shares, a few short merges would slow a long one for its whole duration.
- **Cancellation is checked between tiles, not inside one**, since a half-updated tile must be rebuilt from the whole set. A cancelled
  job does not release retracted payloads, because the tiles that it did not reach still have to subtract them.
- **The reader of a stored form owns its checksums.** Checksums of canonical blocks in the engine would make every coded form decode
  whole blocks and hash the decoded bytes.

## Speed

`mergemesh-bench update --strategies average,ties --live-counts 20 --rounds 21`, one thread, 9 alternating runs on 32 cores with a load
average above 150. Median ms and the range of the runs' medians; the differences are within the noise.

| | Before | After |
|---|---|---|
| `average`, add | 25.6 (18.7 to 29.5) | 23.8 (13.9 to 27.6) |
| `average`, retract | 17.7 (12.3 to 21.1) | 16.5 (9.8 to 20.2) |
| `ties`, add | 27.5 (22.9 to 30.4) | 26.2 (16.8 to 31.3) |
| `ties`, retract | 20.2 (15.1 to 22.3) | 19.0 (12.5 to 22.8) |
