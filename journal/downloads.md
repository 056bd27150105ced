# Resumable, verified downloads at curl's speed

## Problem

A model has several gigabytes, and at 50 writes a minute `latest` changes about every second. The first client
restarted a broken download from byte 0. It also had to stay within 1.2 times curl's time, although it hashes
the file and syncs it, and curl does neither.

## Resuming

| Option | Outcome |
|---|---|
| `Range` with `If-Range` on `latest` | Correct, but under load the hash has always changed, so it never resumes. Kept only for a new command, which must return the latest version |
| Ask for the interrupted version by digest, and fall back to the original request | Chosen for retries within a command. It also works at another node |
| A sidecar file with the expected hash | Two files to keep consistent. The hash is in the partial file's name instead |
| Hash the existing prefix before the request | Wasted whenever the version has changed. A resumed file is hashed once at its end, which also covers damage to the prefix |

## Syncing

Median time of a pull over curl's, from `scripts/benchmark_interfaces.py --runs 5`:

| Option | 10 MB | 200 MB | Machine |
|---|---|---|---|
| One `fdatasync` at the end | 1.21 | 1.18 | Load average above 150; one invocation. Python, which runs the same code, had 0.95 and 1.00, so the noise is as large as the gap |
| `sync_file_range` from a second thread after each MiB, then `fdatasync` | 0.70 to 0.82 | 0.69 to 0.81 | Idle; three invocations |
| No sync | 0.79 to 0.81 | 0.71 to 0.76 | Idle; three invocations, alternating with the previous row |

The first row was not measured on the idle machine, so the gain of early writeback by itself is not known.

The guess was that a sync could not fit into 1.2 times curl, and a `--no-sync` flag was built for that case
(commit 6e09dc2). It gained nothing measurable: the disk keeps up with the transfer, and receiving, writing and
writeback run on three threads where curl uses one. The flag was removed, since without a sync a power loss can
leave a damaged file under the final name. A disk slower than the network would change this result.
