# The transport's CPU time per byte

## Problem

`spread` cost 3.3 CPU seconds per delivered GB, and the sum of the necessary steps is about 1.75. rustls reads 4 KiB for
each system call, writes at most 64 KiB, and every chunk went to a blocking thread and back at both ends.

## Options

One 50 MB payload to 32 nodes on 8 cores, median of 3 or 4 samples. Each pair of columns is from one machine.

| Change | Seconds before | After | CPU s/GB before | After | Kept |
|---|---|---|---|---|---|
| Own threads for bulk connections, 128 KiB reads, one write for each chunk: idle machine | 0.698 | 0.707 | 3.26 | 2.91 | Yes |
| The same on an overloaded machine | 1.88 | 1.32 | 4.77 | 3.64 | |
| Announcements of chunks batched for 5 ms (commit `53cc875`) | 0.733 | 0.714 | 3.25 | 3.30 | No |
| Batched for 20 ms, and no early writeback | 0.733 | 0.700 | 3.25 | 3.19 | No |
| Windows of 32 chunks, and 8 for seeding | 0.714 | 0.744 | 3.30 | 3.39 | No |
| mimalloc; the probed floor also rose, from 1.74 to 2.16, so this run was disturbed | 0.707 | 0.996 | 2.91 | 4.22 | No |

The three parts of the first change were not measured apart. It also isolates messages: a disk that stalls a write blocks
a bulk thread, never the thread that answers probes. That is why chunks are not simply written on the main runtime.

Batching announcements was a wrong guess. In a profile, the control connections' system calls cost about 40% as much as the
bulk threads' own. But most announcements are followed at once by a request on the same link, which probably flushes
the batch, and each chunk still needs its request.

## What remains

On the bulk threads, page allocation and zeroing in `pwrite` is the largest item, followed by socket writes, socket reads,
BLAKE3, `memmove` and `pread`. The floor's probes reuse one buffer in the L2 cache and a single connection, while four
nodes share each core here. The `memmove` is rustls 0.23 copying each record once to send and three times to receive;
kernel TLS or in-place decryption would remove that, and neither was tried.

A profile of 50 MB to 32 nodes on a busy machine, as shares of the samples on the bulk and message threads:

| Threads | Share | Largest items |
|---|---|---|
| Bulk | 66% | `pwrite` 9%, TCP send path 9%, AES-GCM 6%, BLAKE3 6%, `recv` 5%, `memmove` 4%, `pread` 4%, `openat` 2% |
| Messages | 34% | TCP send path 6%, `epoll_wait` 3%, `recv` 2% |

Chunk sets take 3% on both together, so cheaper selection or cached file handles would gain little, and neither was built.
The target needs fewer control messages for each chunk, as well as fewer copies.
