# Free space beside retained payloads

**Problem.** The limit on retained payloads was a share of the file system's size, and a node evicted beyond it only after an allocation had failed.
On 24 GB disks with 9 GB evictable, `train` logged thousands of "the disk is full", and followers on the same machines died.

**Rule.** The headroom is four times the blobs that cannot be evicted, and at most a quarter of the file system. After a saved write, its shortfall goes into the pass
that enforces the share, so the same holds protect the same blobs. A backfill and a snapshot leave it free.

`retained_payloads_fill_disk` has 4 nodes, two of them on one file system, and 36 replacements:

| | Lowest free MiB after each round | "the disk is full" |
|---|---|---|
| Before | 198, 166, 134, 103, 71, 39, 7, then 2 | 34 |
| After | 198, 166, 134, then 124 | 0 |

**Options that were rejected by reasoning, and not built.**

- A fixed quarter of the file system: a 1 TB disk that is 80% full would retain nothing, even for a pool of a few MB.
- Retaining half of the free space: N nodes on one file system leave `1 / (N + 1)` of it free, while each write costs N payloads.
- Evicting whenever free space is low: a neighbor's temporary file would destroy an idle node's deleted pools, and a refused upload would evict, against promise 54.
- Deleting patches and the spare model first, as a full disk does. The first draft did so. At the limit every write has a shortfall, so every version would lose its patch.

**Downloads.** The first version counted a replaced model under a stalled download as used, and ended no download. In `full-disk-downloads`, slow readers
thus made every node evict all six retained payloads. Such models now count as free. The scenario's disk had room for its payloads and 20 MiB, which is less than the headroom,
so it now has room for both, and 14 pushes keep the downloads' excess at five models.

**Limits.** The factor 4 is an estimate. A burst beyond the headroom, or many nodes on one file system, still reaches the eviction for a failed allocation, which therefore stays.
The false "payload file is corrupt" has [its own entry](bugs/false-full-disk-and-corruption.md).
