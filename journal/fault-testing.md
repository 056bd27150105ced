# Fault testing on real processes

The simulation runs the state machines, but not the code around them: files, sockets, threads and the HTTP server. The
scenarios in `crates/faults` cover that code. Their checks come from the documentation, not from the source.

## Injecting disk faults

| Option | Why not, or why |
|---|---|
| `LD_PRELOAD`, or `strace -e inject` | The first misses raw system calls. With both, the pages of a "failed" fsync are still written, so retrying it, the classic bug, would pass. |
| ext4 on a loop device, with the shutdown ioctl | Real, but its journal stores a name with any fsync, which hides a missing fsync of a directory. A transient write error can abort the journal and leave the file system read-only. |
| tmpfs with a size limit | A full disk only. |
| FUSE, in memory | Chosen. One mechanism gives all three faults, needs no change to the product, and counts what it dropped, so a scenario can assert that its fault occurred. |

Only FUSE was built; the others were rejected on these grounds. Its risk is a wrong model of a disk. Three defects guard
against a model that is too lenient: no fsync, no fsync of directories, and a retried fsync. Each loses acknowledged
writes.

The first model kept the pages of a failed fsync readable forever. Linux keeps them only in the page cache, and the
store relies on that when it drops the cache after a restart. The model now reverts them, and leaves the stale copy to
the kernel's real page cache.

A cluster hides one replica's lapse, because the other two have the write. So the fsync scenario uses 3 nodes, cuts their
power and wipes the two healthy ones.

## Defects

Feature flags would have put the defects into the product's source. They are substitutions into a copy instead, and a
file beside the data directory switches each on, so that the cluster is set up correctly first. With `skip-fsync` active
from the start, the pool itself would be lost, and the run would fail for that reason instead of by `no-lost-write`.
The wrong models overwrite the finished model file. That anchor survived the replacement of the merge engine unchanged.

## Bugs found

| Scenario | Observation | Cause | Fix |
|---|---|---|---|
| `wrong-model-persistent` | Healthy nodes rebuilt repeatedly while one node was wrong, under both loads | Under load, a version is often compared with one peer before it is replaced. If that was the wrong node, the vote was 0 to 1 | A single contradiction counts only if no peer has confirmed any version for 10 s |
| `slow-clients` | 128 uploads with 12 MB headers held 1.67 GB | Each header was limited, and so was the count of uploads, but not their product | Headers of 512 KiB or more share 64 MiB. The peak is 129 MB |
| `fsync-errors`, `full-disk` | 779 of 4,254 refusals in one run took over 6 s | A replica's answers before it failed restarted the 4 s quorum timeout | After the first 4 s, a failed replica must be replaced within 750 ms |
| `random-mix` | Refusals after 19 s | The entry node's fsync failed, which deleted the only copy of the upload. The other replicas kept answering that they were waiting for it | Such a write is refused after 4 s |
| `withheld-payload` | 404 for a payload of the served version | A duplicate upload replaced the file between its lookup and its opening | The reader looks it up again |
| `random-kills`, during its setup | 404 from a replica right after the acknowledgement | A queued chunk named its file by the upload's key, and the fsync renamed the file. The node took the read error for corruption, and scanned its copy. A counter showed 198 such reads in 16 runs, each of which also dropped a chunk | The sender resolves the key and reads again |

None of them lost an acknowledged write or served a wrong model.

## Checks that were wrong

- `removal-needs-retraction` fired when a node restarted without a contribution that it had published. The push was
  never acknowledged, the node's fsync of the payload had failed, and both other copies were wiped. A node that is not a
  replica publishes before its fsync by design. The check now allows this only at a restart after a power loss or disk
  errors, and never on a named replica.
- `sole-survivor` chose another survivor in each round. It cut the power of a node that had been empty 2 s earlier, and
  wiped the last named replica of the earlier writes, which no promise covers. The survivor now stays the same, so
  `no-lost-write` applies to every write of the run. The failure does show a limit: a node is ready before the payloads
  that it has fetched are durable, so `/readyz` alone is not enough before the next disk is replaced.
- In one run, `retry-failed-fsync` lost the pool itself. `no-lost-write` passed, because it took each node's last version
  before the power loss for its final one, and only `complete-history` failed. A pool that no node serves at the end now
  counts as empty.
- A node may serve a contribution again after losing its disk if the retraction was never acknowledged. No run showed
  this, but `retraction-is-final` would have reported it.
