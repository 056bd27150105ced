# The rate of retained copies, and the threads of file work

## Rate

A new node copied 10 large retained payloads a second on any link. It keeps 4 in flight, and only the maintenance timer of 400 ms started further ones.
Now the end of each such copy does. In the simulation, 200 payloads of 16 MiB need 2.7 s on a link of 10 Gbit/s. The node was ready after 20.5 s, and is after 3.5 s.

A larger window was not tried: it would move the timer's limit instead of removing it, and take more of the link from live payloads. Small payloads already
had a window of 256.

The first version polled at the end of every transfer, which visits up to 256 entries for each live payload too.

## Threads

The first guess was that a restart verifies each file on a thread of its own. With 1,000 retained payloads of 320 KB, a plain restart had at most 14 threads.
The cause was their expiry: each deletion went to the runtime's blocking pool, which grows to 512.

| Peak threads, sampled every 50 ms | Before | After |
|---|---|---|
| A restart at which all expire | 517 | 15 |
| A new node that copies them | 66 | 51 |

A lower limit for that pool would let work that waits for deletions starve them. So deletions, creations, checks, scans, fsyncs and metadata each have a
`WorkQueue`, of 8 threads for deletions and 16 for each other kind. A write's fsync then waits for no scan.
