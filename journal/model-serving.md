# Serving one model to many clients

## Problem

Each download read, hashed and copied every chunk: 32 downloads of 200 MB reached 6.0 GB/s from 8 cores, and nginx 16.0.
`sendfile` from the model file is not allowed, because bytes that fail verification must never be sent, and a file's pages
can change after they were verified.

## Options

| Design | GB/s | Server CPU s/GB | Time to fleet, idle | During downloads |
|---|---|---|---|---|
| Verify for each download | 6.0 | 1.18 | 0.147 s | 0.277 s |
| Sealed memory files of 4 MiB, verified once and sent with `sendfile` | 21.3 | 0.37 | 0.126 s | 0.524 s |
| Also sent from threads with niceness 15; measured with the incremental merge | 21.4 | 0.36 | 0.088 s | 0.091 s |

The second design made time to fleet worse: downloads no longer waited for blocking threads, so they took the cores from
the merge, which has niceness 5. A connection now moves to low-priority threads for a large response, and back before it
reads the next request. In the first attempt it moved back after that read, so a push that followed a pull on one
connection would have run at the low priority.

Niceness 15 failed on a machine with other load: downloads fell to 3.0 to 9.5 GB/s beside nginx's 11.8 to 19.2, and time to
fleet during downloads rose to 2.7 to 4.7 s. With niceness 5, which is kept, they were 3.9 to 6.4 GB/s at a higher load, and
0.4 to 2.6 s. Idle connections on the download threads were a wrong guess, and so was niceness: with downloads and merges
both at 0 a push still took 2.4 s. Samples of thread states showed both message threads running while the download threads
slept. The socket deferred only the first large write, but hyper retries a pending write within one poll, and the retry
then sent from a message thread until the socket blocked. Now every attempt is deferred until the connection has moved.

One run of 2 samples each, on a machine with varying load:

| Variant | GB/s | nginx | Time to fleet during downloads |
|---|---|---|---|
| Before | 6.5 | 10.2 | 0.08 and 1.48 s |
| Before, merges at niceness 0 | 4.7 | 13.7 | 5.2 and 5.8 s |
| Every attempt deferred; kept | 7.1 | 9.7 | 0.11 and 0.12 s |
| Also downloads at niceness 0, at a lower load | 16.7 | 19.0 | 0.11 and 0.16 s |

Niceness stays 5, so that downloads yield to writes and gossip. Removing the download threads is no option: the defect
shows what sending from the message threads costs.

The benchmark overstated the delay: the other two nodes merged on the cores of its 32 client threads. With 8 cores for each
node, and 9 pushes for each cell under a load average of 22 to 38:

| Variant | Time to fleet, idle | During downloads |
|---|---|---|
| Downloads and long merges both at niceness 5; kept | 0.078 s | 0.100 s |
| Downloads share 2 GB/s while a merge runs (commit b39c6e3) | 0.077 s | 0.110 s |

The limit gained nothing measurable and costs download rate, so it was removed; it was not measured on an idle machine. In a
trace, the serving node's merge took 28 to 62 ms instead of mostly 30 to 50, and storing the record up to 17 ms instead of 4.

A shared heap cache was not built: it leaves one copy into the socket for each client, which nginx does not make.

Memory files exist only while two downloads of one blob overlap, and take at most 256 MiB for each node. That fixed
limit got a node in a 512 MiB cgroup killed by four downloads, so it is now also at most a twelfth of the memory. Downloads of a
larger model share them only while they stay within that distance of each other.
