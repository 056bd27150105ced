# How many tests run at once

`mergemesh-faults run --quick` ran 16 cases at once on 32 cores and one virtual disk. In one run, two cases of the first 16 failed,
after several runs in which all had passed.

| Case | Failure |
|---|---|
| `partition-regions`, heavy | One read of a manifest got `catching_up`, since the node could not store a retraction. No disk fault was injected |
| `fsync-errors`, heavy | 31 refusals violated `prompt-refusal`. The slowest took 12.5 s |

## Cause

The nodes' logs show one stall of the machine, over the same 12 s in both cases.

- In `partition-regions`, on ext4, retractions took 5 s and pushes up to 13 s, and they ended in batches on all nodes at once. A timeout of 1.5 s
  still ended within 0.2 s of its time, so the nodes waited for the disk and not for a core. After 1 s without the fsync of a retraction, a node
  withdraws that pool, as promise 12 requires of a disk that hangs.
- In `fsync-errors`, pushes that succeeded took up to 11 s. A fifth of one node's fsyncs fail there, and no node can know that before the fsync
  ends, so the refusals took as long. Promise 6 allows that, since 3 nodes were reachable. The checker is stricter: it counts from the start of
  the disk errors. These disks are in memory, but the nodes' logs are on the real disk, and [a blocked log stalled writes](bugs/blocked-log-stalls-writes.md).

Run 3 at a time, the 46 quick cases used 570 CPU seconds in 970 s, so 16 of them need about 10 cores. The first guess, a lack of CPU time as in
[an earlier stall](stalls-under-load.md), was thus probably wrong. But a case on the real file system writes up to 35 MB a second, with fsyncs.

Both failures were reproduced with one case alone, by delaying the nodes' fsyncs with `strace`: by 4 s while the partition holds, and by 3.5 s
while the fsyncs fail. Delays that began before the partition's own writes did not reproduce the first, and 1 s did not reproduce the second.

## Options

| Option | Why not, or why |
|---|---|
| Withdraw a pool later than after 1 s | A node with a hung disk would serve a retracted contribution for longer |
| Refuse a write that is not prepared after 5 s | It refuses writes that would succeed, and contradicts promise 6 |
| Count `prompt-refusal` from the last failed fsync | Several fail each second, so the check could not fail |
| Put the data directories on tmpfs | An fsync would take no time, which hides the races around it |
| Run fewer cases at once | Chosen: one for each 8 cores, and at most 4. `scripts/test` runs the quick heavy cases one at a time, since their load is open loop |
| Repeat a read after that withdrawal | Chosen, for the reads that only fetch a version or check that a write has not arrived. It must then succeed within 60 s, and any other first error still fails the case |

No limit, workload or seed changed. A stall of over 5 s that has another origin still fails `fsync-errors`.

The other tests with real nodes depend on the same 1 s and 5 s. `scripts/test` therefore gives each test 4 cores, where a Rust test had 1 and a case
script 2, and flushes the file system before each suite.

## Since then

The withdrawal was [a bug](bugs/slow-fsync-withdraws-pool.md). After its fix, the repeated reads were reverted. The quick scenario `slow-fsyncs` injects stalls of 3 s and 12 s on every node, and permits no failed read.

The case scripts again run one for each 2 cores. At `40fac922`, all 223 gave an accepted result with 16 at once, in about 7 minutes, while builds kept the load average at 50 to 60.
