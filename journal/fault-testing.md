# Fault testing on real processes

The simulation runs the state machines, but not the code around them: files, sockets, threads and the HTTP server. The
scenarios in `testing/faults` cover that code. Their checks come from the documentation, not from the source.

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
The substitutions were later [replaced by injection points](injected-defects.md).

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
  `no-lost-write` applies to every write of the run. The failure did show a bug, which the review below fixed: a node was
  ready before the payloads that it had fetched were durable.
- In one run, `retry-failed-fsync` lost the pool itself. `no-lost-write` passed, because it took each node's last version
  before the power loss for its final one, and only `complete-history` failed. A pool that no node serves at the end now
  counts as empty.
- A node may serve a contribution again after losing its disk if the retraction was never acknowledged. No run showed
  this, but `retraction-is-final` would have reported it.

## Independent review of the changed checks

A model that wrote neither the product nor the checks read every change made to a check, scenario or promise after its
first commit. Two changes hid a product bug, and two more were looser than they had to be.

| Change | Verdict |
|---|---|
| The simulation timed a stalled fetch from the process's start instead of its catch-up | **Hid a bug.** A transfer that resumed after a restart counted as stalled after 5 s without any peer. The first version could then leave out a contribution at the moment of the catch-up, without waiting for the fetch. With the check restored, 6 of seeds 0 to 999 failed. The timeout now starts at the catch-up |
| `sole-survivor`, `pin-sole-survivor` and `fsync-errors` keep one survivor | Right for P1, and stricter for `no-lost-write`, but it **hid a bug**: see below |
| `documented-response` accepted `request_timeout` for any push | Too loose: a node that ended healthy uploads would pass. It is accepted only after 60 s |
| The simulation's `PromptRefusal` judged only writes that ended in `refused` | Too loose: a write could wait in phase one for a heal, and then succeed. That fails again, except for a duplicate, whose phase the oracle cannot see |
| Bits that flip during a write, or in a duplicate upload, count as damage to that replica | As strict. No node can notice them, they equal a flip just after the acknowledgement, and only that node is excused |
| An acknowledgement may count a record whose frame had flipped, or a file whose repair began after its answer | Accepted, since the replica had fsynced both. Unlike a payload, a duplicate's record is not read back, which promise 9 now states |
| A wiped peer counts as a second contact of a catch-up | Right: it has another node id |
| A payload must be published only once its node has found it complete | Right: a node cannot publish what it has not verified. The final convergence check still requires it |
| A write's window for flips starts at its first byte | Right, since uploads are stored while they arrive |
| Promise 26 and `removal-needs-retraction` excuse a node that is not a replica, at a restart after a power loss or disk errors | Accepted. It is the catch-up's rule for stalled fetches, and the alternative puts an fsync before every publication. The history cannot show that the fetch stalled; the restored simulation check covers the wait |
| `retraction-is-final` excuses a lost disk if the retraction was not acknowledged | Right: P4 covers saved retractions |
| Disk errors excuse `internal` and a failed payload probe; a degraded node need not be the second region; clones are left out of checks of one replica | Accepted. Each applies only to that node, and the first three only around the fault |
| `no-lost-pin` after a pause that a kill ends; a pool that no node serves counts as lost; every saved write is checked at a catch-up | Stricter |
| The floor leaves out the rate between regions | Stricter: it lowers the floor |
| `pin-restart-all` | Unchanged since its first commit |

Promise 6 had no limit, although 313 of 64,814 simulated refusals took over 5 s. The check allows that while 3 nodes
are reachable or the node itself is impaired. The promise now states the condition that the simulation checks.

### Ready before durable

A node fsynced fetched payloads 1 to 5 s later, but was ready as soon as it served them. An operator who replaced disks
one after another, as the manual says, could lose acknowledged writes to one power loss. P1 does not cover that, since
every named replica is gone, but nothing told the operator when it was safe to go on.

| Option | Why not, or why |
|---|---|
| Document a delay | The queue of fsyncs has no bound in time. |
| Fsync before the first version | It delays serving, and the dropped scenario would pass unchanged, but only the next replacement needs durability. |
| Fsync before `/readyz` | Chosen. The fsyncs start as soon as the first versions are published. They cover bases, pins and pool files too. |

The dropped scenario is back as `rotating-survivor`, and waits for `/readyz` where it used to wait for a served version.
It failed 4 of 4 cases before the fix, and passed the same 4 after it. The added time to readiness was not measured.

### Three failed scenarios

After these fixes, 66 of 70 cases, 9 of 9 defects and 2,999 of seeds 0 to 2,999 passed. The 32-core machine was shared,
and its load average was over 700 shortly after the run. No case lost a write or served a wrong model, and no check was
changed for these failures.

| Case | Observation | Cause |
|---|---|---|
| `withheld-payload`, heavy | 4 refusals took 7.5 to 19 s, with 3 nodes reachable | Not found. Acknowledged pushes took 3 s at that time. `prompt-refusal` allows no limit for slow replicas |
| `steady-writes`, both loads | A push was repeated for 60 s, and got `retracted` | The scenario retracts a push about 1 s after it starts, acknowledged or not. The answer is right |
| `checkpoints`, heavy | A restarted node had not counted a flipped bit when it served again | It predates the fixes: side by side, 2 of 8 cases failed without them and 1 of 8 with them. In one, the engine lacked a retracted payload, and rebuilt its accumulators instead of using the checkpoint. The others are not explained |
| Seed 1190 | A refusal came 6.2 s after a replica was paused | A delayed duplicate of that replica's answer arrived 2.1 s into the pause. The oracle counts from the pause |

In a second run, `withheld-payload` and `steady-writes` passed both with and without the fixes. That points to the load,
and the next section has the causes.

### Causes of the three failed scenarios

The product was unchanged. [The second review](#second-independent-review) judges these changes.

| Case | Cause | Change |
|---|---|---|
| `withheld-payload` | The machine stalled: pushes took up to 20 s on both sides of the partition, and in two other clusters without faults. The scenario then killed the third replica, and the 4 pending writes were refused 0.3 to 3.3 s later. Promise 6 held, but the check counted from the upload. The stalled resource was [later found to be the CPU](stalls-under-load.md) | `prompt-refusal` counts from the fault that leaves fewer than 3 nodes, if that comes during the write, and otherwise from the upload. This is looser in that one case, and is what the promise states |
| `checkpoints` | The engine reads no sums if it lacks a payload to subtract, or if a rebuild reads fewer deltas. Unread damage is not counted. One log shows the first. The second is inferred for the heavy case, where 5 s of writes equal the set's size | A node that reads the checkpoint must count the damage. If it reads none, the flip is repeated on a new checkpoint, so each node must still detect one |
| `steady-writes` | A retraction overtook the retries of its push. The error then canceled requests in flight, which are missing from the history. That probably explains the heavy case's 104 `refused-write-invisible` violations: the 5 that were traced were saved 2.7 s after the cancellation | A retraction waits for its push, and an error cancels no other request |

Afterwards 8 of 8 `checkpoints` cases passed, with 1 repeated flip in 32, as did the other two scenarios under both
loads. The load average was under 100, so the stall did not recur.

One cause was found only later, in the next section: after a kill, a node sometimes lacks a retracted payload that its checkpoint needs. That cost rebuilds until
the next checkpoint, and gave no wrong model.

### The payload that a checkpoint lacked

A node fsyncs a fetched payload 1 to 5 s after it arrives, and a checkpoint could count the payload before that. A kill
loses an unsynced payload in two ways: a small one is only in memory, and a streamed one has the upload's key in its trailer
instead of its hash. If it was retracted before the restart, nothing fetched it again. No fault was found in garbage collection.
`checkpoint-payloads` reproduces the streamed case: 4 of 4 restarts read 46 to 49 deltas, the whole set.

| Option | Why not, or why |
|---|---|
| Write the trailer when the hash is known | It covers neither small payloads nor a power loss. |
| Fsync before a merge | It delays every publication. |
| Fsync held payloads before the checkpoint is written | Merges continue during the write, so its later tiles count newer payloads. |
| Fsync them after the write, before the rename | Chosen. None of 10 restarts rebuilt. |

The rebuilds repeated because sums beyond the memory budget exist only in the checkpoint, and its next update failed for the
same payload. A merge that misses a payload now deletes the checkpoint, and the next merge first writes a new one. With a
payload deleted on purpose, 5 further pushes caused 2 or 3 more rebuilds without that, and none with it. Writing the new
checkpoint computes the sums beyond the budget once more.

### The scrub and the page cache

Earlier scenarios flipped bits through the file system, so the cache had them too. With a flip only in the simulated disk,
the scrub repaired neither a payload nor a packed payload in 60 s.

| Option | Why not, or why |
|---|---|
| Evict each file before reading it | It discards hot payloads once an hour, and fills the cache with cold ones. |
| `O_DIRECT` for every verification | A write that verifies a base or a duplicate would wait for the disk. |
| `O_DIRECT` for the scrub, and eviction only after a mismatch | Chosen. Without the eviction, a repair would compare the fetched chunk with the cache, and write nothing. |

Payloads are hashed from direct reads. The log, the pack, models and checkpoints are compared with their cached pages and
then verified as before, which reads them twice. No scenario flips a checkpoint behind the cache.

## Second independent review

Another model that wrote neither the product nor the checks read every later change, and those of the first review.

| Change | Verdict |
|---|---|
| `prompt-refusal` counts from a fault that ends the quorum during the write | The old check was wrong: at 5 s those writes had 3 reachable nodes, so a refusal would have been false. The failed history passes the new one. Both versions timed only the answer `refused`, so a write could wait for a heal, or until the client's timeout. A write that has no quorum from its start must now get any answer within the same limit |
| In `steady-writes`, a retraction waits for its push | **Not as strict.** The scenario was wrong only in rejecting `retracted`, and the wait removed that race and the open loop. The original schedule is back, and a push ends with `retracted`, which `documented-response` accepts only after a retraction was sent |
| In `steady-writes`, an error cancels no request | It avoided a flaw of the history in one scenario. Reverted, and the history is fixed: see below |
| `checkpoints` requires the detection of a flip only if the checkpoint is read, and repeats the flip until then | Right, since no promise requires reading it, and each node must still detect one. But it also excused a product bug, [the missing payload](#the-payload-that-a-checkpoint-lacked), which `checkpoint-payloads` now covers |
| `request_timeout` only after 60 s; no wait for a quorum in the simulation; `rotating-survivor` | Stricter |
| A stalled fetch is timed from the catch-up | Stricter. Of its three regression seeds, only one still failed without the fix, since each change to the state machine changes what a seed does |
| Promises 6 and 9 state limits; promise 43 exempts `/` | Accepted: the page has no data. Promise 6 still allows `refused` after 30 s with 3 nodes that answer but make no progress |
| The simulation keeps a closed socket for 500 ms | Right: the transport does the same |
| Renamed functions, and the slowest seed in the simulation's report | No check changed |
| Seed 1190 | **The product was wrong.** See [simulation.md](simulation.md#the-time-of-a-refusal) |

### Canceled requests

The diagnosis of the 104 violations holds. In each of 3 traced contributions, every recorded push got `overloaded`, which a
node answers before it reads the body. Retries came about twice a second, and stopped 19 s before the scenario's error, so
the next one was in flight at the cancellation. Why the writes stalled for 22 s is not known; the machine was overloaded.

To reproduce it, 6 of 8 nodes were paused for 1 s, and an error then canceled the scenario's requests.

| History | `refused-write-invisible`, normal and heavy load | Other violations |
|---|---|---|
| A request is recorded with its response | 192 and 112 | 229 and 220 |
| It is recorded before it is sent, with an unknown outcome that the response replaces | 0 and 0 | 0 and 0 |

The second form also covers pins, and a client that is killed.

## Third independent review

A third model, which wrote neither the product nor the checks, judged the changes of the second review and all later ones.

| Change | Verdict |
|---|---|
| `steady-writes` has its open loop again, and a push may end with `retracted` | As strict as the original. `documented-response` rejects that answer unless a retraction was sent |
| A request is recorded before it is sent | Right: it excuses only the effect of a request that was sent and never answered |
| A write without a quorum must get some answer in time | Stricter: it adds cases and removes none |
| The simulation times a refusal from the loss of that write's quorum | Stricter: the new start time is never later than the old one |
| The simulation measures idle traffic again after the repair of a flip | The old check was wrong, but the new one was **not as strict**: one repair excused any amount of traffic. Each repaired flip now excuses one chunk, and the measurement is still repeated. Seed 1568 passes that at the commit of the first change |
| The simulation's closed socket lingers; it passes the upload's time, scrubs as it scans, and uses the shared sets; new meters and scenarios | No oracle became weaker |

### Seed 9238

Of 10,000 seeds, this one failed `PromptRefusal`: a write was refused after 5.25 s. One one-way partition held the replicas'
answers from the start of the write. A second one held the polls from 1.4 s on, and the first healed at 2.9 s. The answers then
arrived, and the node refused 4 s after the last poll that was answered. The oracle saw no quorum at any time, since the two
directions were never open at one instant.

The oracle was wrong: round trips with both replicas completed, and a node cannot tell that from a slow link. It now counts a
replica once a request and then an answer could pass. That is looser in this one case, and never starts the 5 s later than the
oracle did before the second review. A model that did not write the change reviewed and accepted it. The product is unchanged.

### Promises without a check

The reviewer listed the promises from the user documentation before it read `docs/internals/promises.md`. No run on real processes covered these:

| Promise | New scenario |
|---|---|
| Pools, their files and deletions, unpins and revocations survive on one replica | `admin-sole-survivor` |
| An old disk undoes no revocation, unpin or deletion | `admin-old-disk` |
| Conflicting weights and recipes; resubmission, which the list marked as covered although no scenario resubmitted | `conflicts-across-partition` |
| `includes`, `excludes` and the wait for the fleet | `read-own-writes` |
| `push --replaces` leaves no gap | `replace-without-gap` |

These check responses directly, since a record type for each request would have doubled the checker. The background load's
history is checked as usual. All passed their first run under both loads. Three were shown to fail: `admin-sole-survivor`
with `skip-fsync`, `read-own-writes` without its conditions and with a wait for one node, and `replace-without-gap` with the
retraction first. The deletion of retracted payloads, a change of the
cluster key and the offline merge still have no fault scenario.

Two statements were wrong. Writes to a pool are not idempotent across its deletion: a late retry creates it again, without
its tombstones. And a deletion also removes pushes that it has not observed. Both are now stated as limits.

## Assumptions about libraries

The code's assumptions were compared with the source of rustls 0.23.49, hyper 1.13.1, axum 0.8.9, tokio 1.55.1 and rustix 1.1.7.
Those about client authentication, resumption, early data, header limits and timeouts, and cancellation in `select!` hold.

| Assumption | Fact | State |
|---|---|---|
| A chunk of a request body costs its length, plus 256 bytes | It retains hyper's read buffer of 8 KiB or more. 128 uploads of 2,000 one-byte chunks took a node from 17 to 1,043 MiB. `slow-clients` sends too few chunks to show it | Fixed: chunks under 8 KiB are copied, which gives 33 MiB |
| Blocking threads have the process's priority | tokio creates one from the calling thread, whose niceness it inherits. Under load, 21 of 70 threads of the main runtimes had niceness 5 | Fixed in `9263470`: a low-priority thread starts others through the runtime, which a unit test checks |
| An fsync reports every failed write of its file | Chunks are written through other descriptors. Linux forgets the error if it evicts the inode while none is open | Fixed in `2475d57`: a descriptor stays open until the fsync, or the file is read back |
| A timeout ends a dial | It does not end the name lookup, which holds one of the 512 blocking threads that fsyncs use | Fixed in `9263470`: at most 32 lookups run at once |

## Fourth independent review

A model that wrote none of these changes read every change to an existing test or check between `fe223f3` and the first version with slots.
It also compared the names of all tests, and the text of all one-line assertions, in the two trees.

| Change | Verdict |
|---|---|
| At the connection limit, the node closes the oldest idle connection instead of answering 429 | Right for the new design, but nothing showed that a connection with a request survives. A system test now asserts it |
| The median of an even count is the lower middle value | **Looser**: three upper bounds of the simulation's control plane compared a smaller value. They use the upper middle value again, and pass |
| The greeting's unit tests | Stricter: they keep the partial greeting, the trailing bytes and the error's text, and add ranges and version 1 |
| The defects' anchor test | As strict for injection points, but a defect no longer needed a scenario. A test now requires one |
| The simulation treats `DiskFull` like `Refused` | Right for the time limit and for invisibility. **Looser** than needed: any fault excused it, not only a full disk. Some disk must now have been full during the write. Seeds 0 to 399 pass |
| The simulation accepts `RestrictResubmission` from a retraction | As strict: it must match the pool and the contribution, and the check of rights rejects it from anyone but an admin |
| The store's test forgets an unfinished upload | Right, since a finished one now has its hash in its trailer. That case had lost its test, and has one again: it is partial, never durable |
| `replace-without-gap` adds `--wait fleet`, and its system test moved | Stricter: exactly one version, with one delta. The old test's five assertions have counterparts |
| The simulation's defects get 100 seeds instead of 10 | Accepted: each must still fail its own check |
| The simulation excuses blobs that were evicted or damaged everywhere, and omissions of unavailable payloads | The design's new rules. Each excuse names one blob, and new checks require the alarm |
| Other regression seeds for the catch-up; Hub commits of 40 characters; nested config files; deltas of zeros; a mask and a spec version named explicitly; `checkpoint` renamed | They follow changes of the design, with assertions as strict |

## Fifth independent review

A model that wrote none of these changes read those made to existing tests, checks and scenarios from the history checker's slots to the
encoded payloads, and the fourth reviewer's own. It judged them by reading, and ran only what it tightened.

| Change | Verdict |
|---|---|
| `no-gap` replaces `removal-needs-retraction` for a slot's contributions | **Looser**: any disk error of a node excused a gap. Now no replica may be able to supply the payload either. Still looser in one case: a restart after a power loss resets the slot's order also on a named replica, which the old check never excused. Closed: a power loss resets nothing, a named replica has no excuse, and after the loss of its disk a node must have each push whose replica it could reach. A plain push now needs the same lack of a supplier |
| In pulls and after restarts, a slot's contribution counts as dropped only at the named replicas of its retraction | Accepted: elsewhere a removal may be a replacement. Each node's own versions are still checked for its return |
| A promoted digest counts as pinned | **Looser** than promises 46 and 56: it counts forever, not until 3 later moves. A node that serves a released version with a retracted contribution would pass. Settled: three later moves release it; see [retention.md](retention.md#changed-checks) |
| `documented-response` accepts a truncated pull from a node that was down or has had disk errors | Right, since a flip stays until it is read. It had no test, and has one now |
| `atomic-rollback` skips the slots that a rollback leaves unchanged; only an outage after a write's start excuses its payload | Right: such a slot is not in the batch. The second is stricter |
| Listings are required only with mixed writes; `--skip-reference-fold`; samples count missing files | Accepted. Only mixed writes make inactive contributions, and no fault scenario skips the fold |
| The simulation lets a push give its weight to the contribution's other slots | **Hides a product fault**: the client has not named those heads, so a delayed push can undo a later `activate --weight`, against promise 52. Fixed: such a push gets `conflict`, and the excuse is gone |
| The simulation expects no acknowledgement in a pool without a copy of its base | The excuse is narrow, but it **hides a limit**: such a pool refuses even a retraction, and no user documentation says so. Fixed: a retraction and an unpin lease no base, and the excuse covers only writes that add to the pool |
| The simulation counts a replica as reached when its answer arrives after a heal | Right: it is the limit of promise 6, for a node that was polled |
| The simulation takes an unstored restriction for a retraction, allows 1 ms in a retention period after a start, and takes an unverified file for unsaved | Right. Each names one record or file, and `NoLostWrite` still covers the replicas |
| The simulation infers a slot's values in their order of arrival | Right: a node cannot have shown a push that arrived after its successor |
| The simulation accepts `DiskFull` only after a full disk, until the backlog is stored | Stricter than before the fourth review. Any node's disk counts, not only one that the write used |
| The simulation's own-disk omissions, evictions, withdrawals, long merges and idle traffic; `SafeEviction`; 20 seeds for a defect; a unit test for the pinned seeds | Stricter |
| The fourth review's upper median, busy connection, finished upload and defect test; `replace-without-gap` | Stricter, as recorded |
| Every fault scenario names `mask=auto` | A **gap**: none ran the default mask, and the default seed selects a strategy without one. `default-mask-kills` does |
| Scenarios use random deltas, since a node encodes constant ones; the simulation has only canonical payloads | Right for the full disks, but a **gap**: no load under faults had encoded payloads. `encoded-power-loss` and `encoded-random-mix` do, for plain uploads that the node encodes. The simulation has [every form](simulation.md#encoded-payloads). Closed on real processes too: `adapters-power-loss`, `adapters-random-mix` and `two-encodings` |
| `full-disk-pushes` gives each client a team | Right: exactly 4 pushes must still be saved, and any other error than `disk_full` fails. |
| Two metrics are found in the source instead of a response | **Looser** for `mergemesh_unavailable_payload`, which no test read. `unavailable-payload` now requires its series |
| The bad uploads' baseline waits for the history, and encoded files count as remains; the cache's entries are named; no zero delta fills a disk | As strict, or stricter |
| The Python test of a lagging node expects `refused` for a rollback's plan | Right for an isolated node, but it was the only test that a write resolves a pending channel to its new version. Fixed: that test now also sends a rollback with the plan of the old version, and expects a conflict that names the new one |
| The engine's tests of layouts, direct limits and 128-bit sums; the codec's and the transfers' new signatures | They follow the design. Every merge is still compared with the reference fold, and the layouts are asserted exactly |
| The report times a push that beats a concurrent rollback until it is served | Stricter: the rollback's value no longer ends its time early |

## Sixth independent review

A model that wrote none of these changes read those made to checks, scenarios, promises and existing assertions since `e6447fa`. It judged
them by reading, against the five guarantees and the design's rules. It ran the simulation, and what it changed. [The seventh review](#seventh-independent-review)
judges its own corrections of the oracle.

### Promises

| Change | Verdict |
|---|---|
| 54: on a full disk, any later contribution of the slot counts as the successor | **Weaker than needed.** The exception must exist: a disk that is full of one slot's history could never take the winner, and the payloads of pins must go last. But a write took such predecessors by age, before payloads whose successor the node held. They now go after every other unpinned payload, and the limit says so |
| 54: snapshots go before retained payloads | Required by the order of eviction |
| 3: the replicas of a retraction or an unpin need no base | Required: a retraction needs no base. The oracle rejected `BaseUnavailable` for `retract`, but not for `retract --team`. It does now |
| 25: after 1 s a node stops serving, where it used to omit a lost payload | Required: no version may have a gap before the 20 s. Stricter about versions, at the cost of availability |
| 25: a shared merge waits for silent owners | **Weaker**, and inherent in sharing. The oracle allowed a retraction 36 s more after a fault, until [the wait got a bound](#the-wait-of-a-shared-merge) |
| 20, 26, 29, 53, 56 | Stricter, or they state a rule of the design |

### Checks

| Change | Verdict |
|---|---|
| A slot may go back after its contribution's retraction; its values are all its writes; a rollback may wait for another | The design's rules. Nothing returns past an empty version, and the oracle now also requires the latest held value |
| A first version may omit a payload that the disk refuses | **Looser** than the rule: one refused payload of any pool excused every omission. Now it must be that contribution's own, or for a rollback one of its pool, and still missing |
| Only rollbacks and forks must be atomic, not every batch | As strict: any other batch's deactivations and held contributions must show at once |
| A withdrawal is justified during the 20 s of a lost payload | Follows from promise 25 |
| A withdrawal is justified for 3 s after a merge failed on a payload that was then retracted | **Looser**: any read failure counted, and the node already merges again at once in that case. Removed. A corrupt served model, which fails a shared merge, now justifies one |
| The size limit's excuse counts the payloads of pins | **Hid a product fault.** Without them, seed 20005064 showed that blobs which a record needed again still counted, and evicted others early. Fixed |
| That excuse counts a payload's largest form; a lost payload may stay in several forms | **Hid a product fault**: the node counted only one form, and exceeded its limit. It counts every copy now, and so does the oracle |
| `SafeEviction` without excuses for clocks; `NoLeak` requires the payloads of channels; a copy counts only with its base | Stricter |
| Channels are checked after an event's last effect (seed 8810958) | Right: the check reads the state after the whole event. It skips only an event in which the process crashes |
| A rebuild skipped the check of batches (seed 8811520) | Was looser, and is gone with its cause, the retraction's excuse |
| `wrong-key` accepts 401 | Stricter: only from that node in that interval, and the scenario requires it |
| The history checker: no reset after a power loss, no excuse for a replica, 20 s instead of 5, a promoted digest is released | Stricter |
| `truncated-payloads` expects the served version's pin to be restored | Stricter: it also loses an earlier pin, which must stay pending |
| `full-disk-models`: a stalled download outlasts one retraction instead of two, on a connection of its own | The design ends such downloads first. Stricter otherwise: it runs twice, and compares the newer download's bytes |
| `unavailable-payload` expects a withdrawal, and an omission only with the alarm | Stricter. The retraction still must not wait for the alarm |
| The full-disk scenarios wait 1 s before they limit a disk | Stricter: the disk has less space |
| The test of a checkpoint from an F32 average halved its training | **Hid a wrong claim**: the manual said "at most twice" the other teams' part, and exactly twice is missed. The threshold stays, since it protects a run's next checkpoint. The test now trains 1.9 times that part, and the manual states the limit and that such a continuation is often not detected |
| A new test of the patch codec allows 1.4 times the entropy instead of 1.3 | A miss, which [patches.md](patches.md) reports. No promise depends on it |
| Governance requests have their own oracle; a promoter may move any channel; a staged push may write `Keep` | As strict, with three new defects. No check of histories requires that a team's retraction is one version |
| Unit tests of the old collector, transitions and replica selection; columns, formats and hidden files; DoRA is converted | They follow the design, and each removed assertion has a counterpart |

### Failures of new seeds

| Seed | Cause in the product | Fix |
|---|---|---|
| 20001249 | An alternate copy was scanned once, so one read error left an intact payload unheld | It is scanned again like a held file |
| 20008406 | A fork's pool started before one of its adds, and published the other slots | Such a slot blocks the rollback |
| 387, 1750, 20012161 | Without a last version, a held rollback counted as pending, and a later one made its slots go back | A first version waits, unless the disk refuses the payload |
| 20012125 | Answers about long-missing encoded blobs exceeded the idle limit | A round asks about 6 blobs instead of 16 |
| 20100679 | A channel's payload was not fetched if another pool gave it a stronger hold | The fetch depends only on the channel |

| Seed | Error in the simulation | Correction |
|---|---|---|
| 56, 20000216, 20002295 | A fork's start restarted the 20 s of a payload that its source had been waiting for | Each pool keeps its own start |
| 5258 | A second flip in a lost blob made nodes try each other's copies once more, in the idle period | Each newly damaged chunk repeats the measurement once |
| 20004505, 20005100 | Two attempts of one request shared a write, or repeated a batch that a deletion had not seen | A write belongs to its first batch, and repeated records count |
| 20008260 | A push and its retraction counted as one unpublished change | A publication ends the first |
| 20010127 | A rollback's previous value depended on the order of two records | Both orders give it |
| 20011862 | `deactivate --team` was not known to need the base, as `deactivate` does | Added |
| 607 | An empty file of a lost payload still had its upload key as its name | The oracle resolves the key |
| 20009246 | Inferred: closed sessions of shared merges retransmitted after a long partition | They end after 10 s, as in a kernel |
| 20108553 | A stopped pool kept the payloads of its last merge, which a node with wrong models had not published | They may stay, like those of its last version |
| `NoLeak` with a lost base | The search for the base of a kept file counted as a leaked transfer | It counts as a lost blob |

Of seeds 20,100,000 to 20,109,999, 9,998 passed before the fixes for 20100679 and 20108553. Both pass with them. The run had 1,056,891
acknowledged writes, 229,941 faults and 1,082,070 shared merges.

With both fixes, 4,496 of seeds 20,200,000 to 20,204,499 passed. In 20202620 and 20204266, a node that miscomputed was never outvoted,
because one peer's own model and another's copy counted as one vote. They now count as two. After that, 1,499 of seeds 20,300,000 to
20,301,499 passed. Seed 20203251 was an error of the oracle: a kill came between a failed fsync and its report, and the lost pages
did not count as damage yet. Two more failed `NoLeak`:

| Seed | Cause | Fix |
|---|---|---|
| 20204389 | The product: a job's set held its replaced payloads after the job had ended without a version | It holds them only while it runs. That was also the cause of 20108553, whose excuse is gone |
| 20300946 | The oracle: the growing file of a lost payload's transfer counted as a leaked upload | It resolves the key under which the file was created |

## Seventh independent review

A model that wrote none of the earlier code read the sixth reviewer's corrections, the commits after them, and promises 3, 20, 25 and 54
beside those of `e6447fa`. [The eighth review](#eighth-independent-review) judges its own changes.

| Change | Verdict |
|---|---|
| Promise 3: the replicas of an unpin need no base | **Weaker than needed.** The design exempts only a retraction. An unpin leases the base again, and the oracle requires it |
| Promise 20: two owners do not compute the same wrong bytes | That limit applies only to the new sentence about shared merges |
| Promise 25: a shared merge waits for silent owners | **Weaker than needed**; see below |
| Promise 54: on a full disk, any later contribution that the node holds is the successor | Required by convergence. Otherwise a disk that is full of one slot's history never takes the winner |
| A corrupt served model justifies a withdrawal | **Looser** than its reason: it applied without shared merges too. Narrowed |
| A stopped pool may keep the payloads of its last merge (20108553) | **Hid a product fault**, that of seed 20204389. Removed |
| Each pool's own start of the 20 s; each newly damaged chunk; a write belongs to its first batch; repeated records; a publication ends a change; a rollback's previous value; `deactivate --team`; upload keys; the base of a kept file | Right. Each follows a documented rule, or names one blob or record |
| Closed sessions end after a retransmission timeout of 10 s | Accepted as a model: that is 25 s of retries, where Linux takes about twice as long. Only traffic after a heal depends on it |
| A failed fsync counts as damage when it happens (20203251) | As strict: the same file got the same mark when the failure was reported |
| One original and one copy count as two votes in a divergence | Right. A peer has one vote, and a copy that differs from a correct model needs two wrong nodes, so one wrong node outvotes nobody. It departs from "a copy is no witness", because a cell that shares has no other witnesses |
| A node builds its sums in the background before it stops sharing | It changes no byte, since the engine tracks the set of each sum itself. Under steady writes the sums may never catch up, so the node goes on sharing |

The three excuses that hid faults of `e6447fa` are gone. A retraction must be acknowledged without a base. The node's own disk excuses only
the omission that the design allows in a first version. No check of retention reads a wall clock.

### The wait of a shared merge

The timeouts for owners were absolute: 2 s for a session, twice 4 s for late owners and 10 s without an answer. So silent peers delayed even a
merge of 2 ms by 18 s, and a change that had to wait for the running job by twice that.

| Option | Result |
|---|---|
| Withdraw the version after 1 s, as for a missing payload | Not built: it stops serving although a permitted set exists, and does nothing for pushes |
| Shorter timeouts | Not built: replacements without sums overload a cell that merges a large model |
| The node computes the missing stripes itself once a local merge would have ended, after at least 2 s | Chosen. A merge takes at most twice as long as a local one. Without the 36 s, 2 of 3,000 seeds failed |
| Also: cancelled jobs count against that wait (31001886), and the node's own result replaces a patch in flight (31002425) | 2,000 of 2,000 seeds with `--sharing` passed |
| Also: failed jobs count against it (30000016 with `--sharing`, and 35003740) | Both pass |

`NoStarvation`, `PromptRetraction` and `SharedMergeEnds` now have the limit of local merges: 5 s and six merges.

### Failures of further seeds

| Seed | Cause in the product | Fix |
|---|---|---|
| 33006841 | A pool started between a rollback and one of its adds. Its first version had the rollback's deactivations and that slot's earlier value, a set that the pool never had | The missing contribution is required, like a live one |
| 34000122 | After one read error, a replica counted a repair's file that it had failed to create against the retained size, and evicted its intact copy of a replaced payload | Only files count |
| 35004777 | A write that was planned again renewed its lease with more blobs, whose transfers nothing released | A replica fetches only the blobs of its lease |
| 38003206 | A shared merge demoted an unreadable file before the core saw the failure, so no scrub began, and lost payloads were found one per 20 s | Any failed read of a held file starts a scrub pass |
| 39000693 | With a damaged base and a full disk, a node evicted a slot's newest replaced payload, which waited for that base, before it held the successor | It stays, beside the newest held one |
| 40002122 | A retraction returned a slot to a value from before a published rollback, which then counted as pending again, and delayed later rollbacks of other slots | The slot remembers its greatest published order |

| Seed | Change to the oracle | Direction |
|---|---|---|
| | Without a fault, no node may call a blob unavailable that another has held for 20 s. [A saturated fleet did](unavailable-payloads.md#queued-at-other-nodes). Its first forms also rejected evicted and newly uploaded blobs (31000007, 37001815) | New |
| 30000187 with `--sharing`, 35008351 | Idle traffic is measured again if an alarm begins during the measurement. The scrub had found a loss after convergence, and the patches of the version 20 s later counted as idle traffic | Looser |
| 35003965, 35008291 | A shared merge may outlast the node's own slowdown by 20 s, as a retraction may. It had 18 s before | Looser by 2 s |
| 36003037 | A repeated `Keep` is a record that a deletion may not have observed | Looser |
| 36009205 | An encoded file without a valid chunk has a base too, which the node keeps | Looser |
| 37005047 | A fault that destroys a base also destroys a payload whose intact copies all need it, even if it is another pool's base | Looser |
| 38009953 | A write whose last replica has evicted its payload by the rules is excused, even if another pool keeps the same payload until a later purge | Looser |
| 39000693 | For an eviction, a successor counts as held if it lacks only the pool's base | Looser |

| First seed | Commit | Passed |
|---|---|---|
| 31,000,000 | 9284560 | 2,989 of 3,000 |
| 33,000,000 | d141ede | 9,999 of 10,000 |
| 35,000,000 | b9d9d00 | 9,995 of 10,000 |
| 36,000,000 | ecb5138 | 9,998 of 10,000 |
| 37,000,000 | 50ff30d | 9,998 of 10,000 |
| 38,000,000 | 15cb403 | 9,998 of 10,000 |
| 39,000,000 | fe14ba6 | 9,999 of 10,000 |
| 50,000,000 | 4b872e4 | 9,998 of 10,000 |
| 51,000,000, with `--sharing` | 4b872e4 | 10,000 of 10,000 |
| 52,000,000 | 88cb4d5 | 9,996 of 10,000 |
| 53,000,000, with `--sharing` | 88cb4d5 | 9,999 of 10,000 |

Seed 41001151 was an error of the simulation. A fallback computes one stripe at a time, and the simulated owner slept 25 ms before each of
48, although a request wakes the real thread at once. A request now ends that wait.

In seed 50003605, a slot that was served empty took the order of an earlier deactivation, so a contribution from between the two could appear
afterwards. The product and the test's model are fixed. In 50000574, the oracle counted bytes that another client had uploaded during a restore's search. It no longer does,
which is looser. That change and the two fixes before it have had no independent review.

Each failing seed of the batches before 88cb4d5 passed after its fix. These five are **open**. The first three also fail on f520058 with the fix for seed 40002122.

| Seed | Violation | What the trace shows |
|---|---|---|
| 52000452 | `ThreeReplicas` | A repeated restore is acknowledged as a duplicate after another had skipped an expired payload, and a replica lacks that payload |
| 52007058 | `NoSlotGap` | After a heal, a served contribution is selected twice in one slot, concurrently with others. The next version shows a concurrent value instead |
| 52009077 | `SafeEviction` | A channel's model is deleted together with several other files, 25 s after a restart |
| 52009110 | `SlotOrder` | A slot shows an earlier value instead of being empty. The node seems to have the winner's retraction, but not yet its add |
| 53008734 | `SafeEviction` | A blob is deleted 1.7 s after a restart, before its period has ended |

The full fault suite passed 159 of 161 cases at 88cb4d5.

- `shared-stopped-owners` failed its precondition, and again in 5 of 14 further runs: `late_owners_total` did not rise. After a cancelled
  job, a node replaced a paused owner at the shortened deadline without counting it. The metric now counts it, and 12 of 12 runs pass.
  Such an owner does not become a suspect, so the next merge waits for it again. This change has had no independent review.
- In `slot-eviction.heavy.1`, a node served an evicted version by digest for 60 s, with the right hash, instead of `version_gone`.
  The history of a later such run shows that the load had pulled that version there before the eviction, so the version cache held the model.
  The scenario now requires `version_gone` from the first node that has no cached model.
- `slot-eviction` also saw an activation succeed after the "eviction". Each node had lacked the payload at another time, since a pull of
  an earlier version fetches it again and holds it for 30 s. The scenario now waits until all nodes lack it at once. The load pulls
  the last 32 versions, and so could keep it for more than that wait's 60 s, which failed the precondition in 2 of 6 full runs. The wait now has 120 s.

## Eighth independent review

A model that wrote none of the product or its checks read every change to a check since `4cc0624`. None hides a fault of the product.

| Change | Verdict |
|---|---|
| No 36 s for shared merges; the corrupt model excuses only with sharing; a stopped pool keeps no payloads; an unpin's replicas need the base | Stricter |
| No alarm without a fault | New. It fails when nodes send no queue reports |
| An unpin may get `BaseUnavailable` | Looser, and follows from promise 3. Without a fault it still needs a destroyed base |
| Idle traffic is measured again after a new alarm | Looser, but only for a blob without any intact copy, and the next measurement has the same limit |
| A shared merge may outlast the node's own slowdown | 2 s looser after a slowdown, and 18 s stricter otherwise |
| Seeds 36003037, 36009205, 37005047, 38009953 and 39000693 | Looser, each for one record or blob, and within the limits of promises 2 and 54. `SafeEviction` still judges each eviction |
| An adapter may lack a module in single layers | Looser, as PEFT is. The layers are reported, and two new cases keep the refusal of a named module |
| A snapshot no longer counts as sums; the tests of the decode queue | They follow changed policies, and no promise depends on them |
| The harness leaves out a lost machine | Looser: a machine that the product had frozen would look the same. A published run must state `lost_nodes`. A node that is not listed as down still fails `complete-history` |
| Setup needs 90% of the nodes; replica ids come from clients too | As strict: the checks still cover every node |
| 100 followers; mapped files count as memory; the faster of two writes is a pull's baseline; a lost machine's fault phase ends after 30 s | Stricter |

It also recorded clients under faults and rolling upgrades from `e6447fa` and `4cc0624`, and compared each model with `e6447fa`'s offline merge. Directed runs covered
models in memory, memory limits, broken upload connections, and XFS shut down without a log flush. No acknowledged write was lost, and no model was wrong.

| Finding | Outcome |
|---|---|
| A squashed commit had reverted three others, with their tests | Restored. No test can notice that |
| A push failed with `invalid_payload` when one of its other connections was reset | Fixed: clients retry it |
| A payload that is arriving delays another push's shared merge by up to 4 s | Against promise 25, so that delay was reverted |
| Over a link of 12 Mbit/s between two regions, 33 and 39 MB took 180 and 256 s instead of about 25 s. The link carried the same chunks several times | **Open**, against promises 36 and 39. Both earlier commits were no faster, and also raised a false alarm |
| A retention period can end between a pin's request and its record. The pin then has its model, and shows `payloads_missing` | **Open**. One recorded run with a period of 4 s failed for it |

## Tests that fail on the previous release

Each was run against the binary or the source of `e6447fa`, and failed with the symptom in the last column.

| Fault | Test | On `e6447fa` |
|---|---|---|
| A restore publishes partial sets | Scenario `gap-restore` | A version with 2 of 8 contributions |
| A slot is empty although the node holds its earlier contribution | `gap-full-disk`, `gap-retraction` | The bare base |
| A second rollback gives a set that was never a version | `gap-rollback` | That set |
| A slow link makes payloads unavailable | `gap-slow-link` | The alarm |
| A channel fails after a restart | `gap-promotion` | No answer |
| The payloads of pins and channels expire | System test `the_payloads_of_a_pin_and_a_channel_outlast_the_period_and_a_restart` | No node holds them |
| A staged push is evicted | `a_staged_push_of_a_replaced_contribution_is_kept` | It stays `replaced` |
| A slow clock ends retention | Simulation test `wrong_clocks_end_no_retention_period_at_a_restart` | `SafeEviction`, without the excuse |
| A refused push or slow readers evict payloads | `full-disk-refusals`, `full-disk-downloads` | An eviction; `version_gone` |
| A lost base blocks retractions | `lost-base` | No acknowledgement in 60 s |
| A full XFS blocks merges | `full-disk-spare-model --xfs` | "merges keep failing" |
| Adapters' factors take unbounded memory | `a_merge_does_not_keep_the_factors_of_every_adapter` | 640 MiB with a budget of 64 |
| Downloads take unbounded memory; each reader derives a version | The two tests of concurrent and overlapping downloads in `system/downloads.rs` | 13 segments; 12 merges instead of 6 |
| The history costs memory and time | `crates/crdt/tests/history_cost.rs`, without its norms | 1,867 bytes for each replacement |
| `pull` leaves another model's files | The six tests of `system/pull_output.rs` | Mixed outputs |
| Omitted or mixed shards, changed files, compiled patterns, missing modules | `crates/checkpoint/tests/conversion.rs` | Accepted |
| Unreported tensors, and trained parameters outside an adapter | Three tests of `python/tests/test_conversions.py` | No warning or refusal |
| Equal pushes conflict; another weight is kept; the retained count | Two tests of `system/slots.rs`, one of `system/retention.rs` | Exit status 1; success; 1 instead of 2 |

Four faults have only tests that cannot show them on that release. The upload of large factors uses container format 2, which it refuses. The
order of the decode queue, the weight of a variant and the errors about an older node are unit tests of functions that it lacks.
