# Deterministic simulation

## Problem

The state machine had never run, and its worst failures need two or three faults within milliseconds of each
other. Real processes reach such interleavings rarely and cannot repeat them. They also cannot show what a power
loss would have left on a disk at the moment of an acknowledgement.

## Design

The alternatives in this table were reasoned about, not built.

| Choice | Alternative | Why |
|---|---|---|
| Drive `Core` directly from one task queue | Run the tokio runtime on simulated sockets | 235,000 events per CPU second, and 10,000 nodes in 4.1 GB. The price is that the driver and the store are imitated. |
| Chunks are indexes in a page cache model | Real bytes in temporary files | The oracle can ask at any moment what is durable, and a failed fsync can behave as on Linux. |
| Flows share a link round-robin in segments | A fluid max-min model | One task per segment, and no recomputation of all rates when a flow starts. |
| Each seed enables a random subset of the faults | All faults in every run | Bugs 1, 10 and 12 were seen in runs with no fault at all. |
| A replica must keep its copy at all times | Check only that writes survive to the end | Other copies hide a loss. Bugs 6, 7 and 15 were found this way. |
| A `Deserializer` that invents values | A generator per message | New messages are fuzzed without a change. |

## Bugs found

"Rate" is the failing seeds in the run that found the bug. Seeds mean something else after each change to the
state machine, so the same range was run again after every batch of fixes.

| # | Failure | Cause | Fix | Rate |
|---|---|---|---|---|
| 1 | A healthy fleet with slow merges refused writes after 1.5 s | A sync session waited for a deferred retraction to be stored, so the write's refresh saw no answers | Sessions skip deferred records, and a resubmission counts them as observed | 2 of 400 |
| 2 | A retracted payload stayed forever | Changes before the catch-up released nothing | Release all blobs at the catch-up | 1 of 2,000 |
| 3 | A correct node stopped serving | A wrong machine voted again under a new node id after a wipe | Votes by address | 3 of 2,000 |
| 4 | A node never caught up | Its overlay neighbors were clones of its own directory | Dial other node ids | 1 of 2,000 |
| 5 | An unsynced repair counted as durable after a kill | The repair wrote into a file under its final name | A repair renames the file to `.partial` | 2 of 2,000 |
| 6 | A replica's file became partial again | The fix of 5 took a late hedged chunk for a repair | Identical bytes are not written | 3% of 4,000 |
| 7 | An intact replica copy was deleted | A read error, a refetch, then an fsync error | Drop the cached pages and scan, instead of deleting | 2 of 8,000 |
| 8 | An unsynced repair counted as durable | A scan overtook the repair's `ChunkStored` | Fsync every file that failed a read | 1 of 6,000 |
| 9 | A pool stopped publishing during a partition | An intact file whose scans hit read errors was not scanned again | Rescan idle transfers that were held | 2 of 8,000 |
| 10 | A healthy node refused a write | Its own slow fsyncs made the refresh time out | Wait up to 3.5 s while too few peers have answered | 1 of 8,000 |
| 11 | Directories never converged | With clocks a week apart, down marks expired on arrival | Time a mark by the local clock; back off fruitless repairs | About 1% of 6,000 |
| 12 | A query lost a row without being marked partial | A temporary link closed under it | Retain the link | 2 of 10,000 |
| 13 | A replica confirmed unsynced bytes | The fsync from before a repair was credited to the one after it | One fsync per file at a time | 2 of 10,000 |
| 14 | A replica confirmed a corrupt payload | It completed a 40 s old partial file without reading it back | Scan after a stall | 1 of 5,000, disk faults only |
| 15 | A start deleted a replica's intact file | A power loss had brought back the corrupt file that it replaced | Scan the second file first | 1 of 5,000, disk faults only |
| 16 | A replica confirmed a corrupt base | A power loss undid its repair | Verify a base once per start | 1 of 20,000 |
| 17 | Convergence took 59.5 s | A flapping partition inflated a chunk request's timeout to 65 s | At most 8 s on a silent link; that seed then took 15 s | 1 of 20,000 |
| 18 | An overflow panicked in a debug build | An offer with the highest sequence | Saturate | Fuzz case 79 |

One more came from writing the disk model, before any seed was traced to it: after a failed fsync and a kill, the
next process read pages that were never written, and its fsync succeeded. The store now drops the cached pages of
partial files and of the log when it opens them.

Nine of the eighteen concern damaged files or their repair. Most needed thousands of seeds,
and 17 was no violation at all: it showed only in the maximum of the convergence times.

## Where the oracle was wrong

Each of these was traced before the oracle changed.

- It blamed a replica for flips that no node can notice: in a file while it was being written, in a duplicate upload
  that then replaced the intact file, and in a base or record frame whose repair began between the replica's answer
  and the acknowledgement.
- It counted a peer that was wiped and came back as one contact, although that is two node ids.
- It timed a stalled payload from the catch-up, although a resumed transfer starts with the process.
- It timed phase two of a duplicate as a refusal, and took a link for healed while its frames still waited for a
  retransmission.
- It expected publication of a file that was complete on the disk but that the node had not yet verified.
- It measured idle traffic while dials and duplicates from the last fault were still in flight. It now waits 10 s.
- It counted the repair of a chunk as idle traffic, when a merge found a flip 33 s after the last fault. It now measures again, with
  the same limit, if an injected flip has left the simulated disks meanwhile. Exempting payload bytes would hide a needless fetch.
- It expected a write without a retry to succeed a second after a heal, which nothing promises. The final write now
  comes after the directories agree, and may be retried.
- The fault injector put a copied disk into a destroyed host, which then counted as a holder.

## The time of a refusal

In one of 3,000 seeds, a replica was paused, a duplicate of its last answer arrived 2.1 s later, and the refusal came 6.2 s
after the pause. The oracle was right. Promise 6 has no exception for a delayed message, and a node needs none: it can count from
the poll that an answer belongs to, and [now does](write-timeouts.md). With only pauses, duplication and reordering, 1 of 1,200
seeds failed before that fix, and none of 4,000 after it. A rate that low needs the fix's unit test: with the fix undone on a later
commit, 1,200 seeds passed.

The oracle was too lenient instead, because a step of any fault in the fleet restarted its 5 s. It now times each write from
the loss of its own quorum, and also checks at the answer, not only every 0.5 s. With the quorum timeout raised to 5.25 s, it
fails 1 of 600 seeds, and the old one fails none.

A first version required 3 nodes at one instant. It failed a seed in which two replicas were paused in turn, each for under 4 s,
and both stored the payload. That write had reached 3 nodes, so the oracle counts every node that was reachable since the loss.

## Can it fail?

Besides the defects that the tests inject into the driver, eleven edits were made to the state machine itself, one
at a time.

| Edit | Reported as | First failing seed |
|---|---|---|
| Never defer retractions | `NoStarvation` | 41 |
| Publish without checking for retractions | `RetractionIsFinal` | 2 |
| Drop a published contribution whose payload is corrupt | `RemovalNeedsRetraction` | 8 |
| Do not wait for payloads after a start | `CatchUpBeforeServing` | 1 |
| Skip the catch-up | `CatchUpBeforeServing` | 1 |
| Catch up with one node | `CatchUpBeforeServing` | 25 |
| Confirm before the record's fsync | `ThreeReplicas` | 0 |
| Do not verify a duplicate again | `ThreeReplicas` | 389 |
| Answer `refused` in phase two | `RefusedWriteInvisible` | 0 |
| Double the quorum timeout | `PromptRefusal` | 0 |
| Ignore a failed fsync | `ThreeReplicas` | 15 |

A twelfth, not probing down members, passed the first 228 seeds, presumably because the seeds of the cluster are
probed as well. That run then stopped at an unrelated false alarm.

## The faults that 10,000 seeds had missed

An independent checker found 17 faults in a release on which every seed passed. For those in the state machine, the cause was
always one of three: the workload lacked the request (pins, files, revocations, anything but a purge), the injector skipped the
fault (the last copy of a blob, a full log), or the oracle excused the state (a pool that lacked a blob "cannot advance"). The
checks below were written by another model than the one that wrote the fixes.

| Choice | Alternative | Why |
|---|---|---|
| The oracle times a loss from the event that told the node | Ask the state machine for the transfer's idle time | The first version did that, and shared the product's timeout constant, so a wrong timeout or clock would have passed. It also allowed any omission beside a retraction, even if a neighbor had the payload. |
| An eviction is excused when the oracle's own rules allow it, and otherwise is a lost write | A separate check of evictions | `NoLostWrite` already knows each replica's duties. |
| What a deletion observed is read from its entry node's ledger | Decode the record's id prefixes | A wrong list of prefixes is then a violation. |
| A fault that withholds all gossip from one node | Wait for partitions to do that | Without it, a replica that lacked an earlier deletion never occurred in two runs of 45 s. With it alone, seed 4 finds one. |
| Merges of 40 s in 2% of seeds, and a test with only those | Shorter write timeouts in the simulation | The product's constants stay what is tested. The draw alone did not find the unknown outcome in 45 s. |

Each fix was then undone in the state machine, one at a time. Seeds are of the build at that time, and use the default mix
unless a fault is named.

| Edit | Reported as | First failing seed |
|---|---|---|
| A deletion ignores its revision | `DelayedRequest` | 12 |
| A write carries no earlier deletions of its pool's name | `ThreeReplicas` | 4, `withheld-records` |
| Wait forever for a published payload | `Availability`, `Convergence` | 66 |
| Wait 5 s instead of 20 s | `RemovalNeedsRetraction` | 0 |
| Omit a payload for a retraction although a peer offers it | `RemovalNeedsRetraction` | 3, disk faults |
| Pins do not count as pending | `PendingCount` | 4 |
| A deletion observes every write | `NoLostWrite` | 11 |
| A restore leases no pins | `ThreeReplicas` | 11 |
| Any pusher may retract; anyone may resubmit; an admin's resubmission takes the entry | `TeamRights` | 11; 2; 0 |
| Retry a newer recipe forever | `NoLeak` | 4 |
| Ignore a record of an unknown kind | `RetractionIsFinal` | 1 |
| Keep only the prevailing config files | `NoLostWrite` | 5 |
| Stay ready without space for records; for models | `Readiness` | 8; 11 |
| Keep serving when a retraction cannot be stored | `PromptRetraction` | 4, `exhausted-reserve` |
| Never cancel a merge | `PromptRetraction` | 2 |
| A deferral is no progress | `Availability` | The test of long merges |
| Do not restore revocations at a start | `Convergence` | 3 |

One edit was not reported: acknowledging a pin of a revision that was unpinned. Its record has no effect, and no check compares
that answer with the records.

The new checks found these bugs in the fixes:

| # | Failure | Cause | Fix |
|---|---|---|---|
| 19 | A retraction was acknowledged in one region | A remote replica that deferred it counted as stuck | Wait for it |
| 20 | A retracted contribution stayed served under read errors | Each merge failed, but each file passed its scan, so nothing counted as blocked | Withdraw after 5 s |
| 21 | Convergence took over 60 s | A merge stops at its first bad file, so each lost payload cost its own 20 s | Such a merge starts a scrub |
| 22 | Lost config files raised no alarm, and conflicting ones were not pending | Both lists omitted them | Add them |
| 23 | A blob was evicted 0.25 s after its pool's deletion | It kept the expiry from an earlier pool that had the same blob | Update changed entries before an eviction |
| 24 | A base was evicted early after a start | Of two deleted pools, the pinned one gave the time | Use the later deletion |
| 25 | A pool that required an upgrade kept retracted payloads | They waited for a merge that never came | Such a pool needs none |
| 26 | A node never became ready | It waited for a lost blob of a pool that was then deleted | End the wait |
| 27 | A retraction waited 5 s for a lost payload, and the pool was withdrawn | Peers that had found their copies damaged did not say so | Announce the remaining chunks |

The oracle was wrong five more times. It blamed a kill for a slot that a failed fsync had dropped. It took the first discovery of
a lost blob for idle traffic. It forbade a withdrawal while peers still offered corrupt copies. It forgot an eviction when another
pool got the same bytes. And it did not expect a wrong clock to shorten the retention of a deletion from just before a catch-up.

## Slots and channels

A model that had not written the features wrote these checks, from the design's rules. It read the product's code for the record
formats, so the two implementations of the registers are separate but not blind.

A node may show a slot's old value while it fetches the new one, so no single set is right. Predicting the set would have copied
the publisher. The oracle instead keeps the values that each slot has had on a node, infers from each set which of them are possible,
and requires that one exists and that it never goes back. A contribution can be in several slots, so "one per slot" is a bipartite matching.

A waiting rollback was too rare under the old faults: `block-on-rollback` went unreported in 100 seeds. With a fault that withholds half of the
blobs from one node for at least 10 s, and without evictions, seed 23 reported it.

| # | Failure | Cause | Fix | Rate |
|---|---|---|---|---|
| 28 | Nothing was pending although a payload was missing | Inactive payloads did not count | Count them | 33 of 200 |
| 29 | Replicas of a promotion lacked the previous version | The plan at the commit pinned files that phase one had not leased | Refuse it, also if it has become a duplicate | 3 of 200; 1 of 9,400 |
| 30 | Replaced payloads stayed forever | A pool that required an upgrade kept the set of its failed job | It has no version | 6 of 600 |
| 31 | A payload was evicted while a snapshot had it | The 120 s for an old snapshot counted from the start, not the catch-up | Count from the catch-up | 1 of 600 |
| 32 | A rollback left a gap | A payload was lost while the batch waited for another | Check all again at the end | 2 of 9,400 |
| 33 | A first version lacked a live contribution | Its move to a named slot ended the wait for it | Wait while it is live | 2 of 9,400 |
| 34 | A push was acknowledged without its add | The entry node had only the write of an earlier attempt | Commit an add | 1 of 9,400 |
| 35 | A retained blob was evicted below the limit | Blobs that were no longer retained still counted | Drop them at once | 1 of 9,400 |

**Idle traffic** grew with the lost blobs, since each was sought every 16 s. A blob returns without a search, because a node asks each new
peer about everything and announces what it gets. So after 20 s the blobs take turns, 16 in each 16 s. Only a lost message, or a holder whose
neighbors don't store the blob, now waits for its turn. A digest of the missing set would need a new message, and fails if sets differ.

**A disk that refuses a published payload** now stops the pool. With four disk faults, the tightened oracle failed 1 of 150 seeds before that, and none after.

The oracle was wrong about: a plain push that arrives after its slot's first write; two promotions with one id and different owners; a file that a
later fsync saved after a failed one; the snapshot of a failed job; the millisecond of a timestamp; an unstored restriction, which shows
a retraction; a pool restored without its base; a file whose verification had not been reported; `disk_full` just after a disk had space
again; and a replica whose answers arrived after a heal although it had stopped.

## Review of the earlier excuses

| Change | Verdict |
|---|---|
| 245 s to converge with merges of 40 s | Too loose: a stall without any merge had 245 s. Time without a running merge is now limited to 60 s. |
| The idle measurement repeats after the discovery of a lost blob | Sound, since the limit is the same and discoveries are finite. But any unreadable blob counted; now only one without an intact copy does. |
| Lost or evicted blobs are excused from convergence | Right for lost ones. One node's eviction excused the blob everywhere; now it does only once no replica must keep it. |
| Retained files are excused from `NoLeak` | Too loose: one unobserved record excused a whole pool. Observed payloads must now go. Pins and config files are still judged by pool. |
| The allowed withdrawals | Sound where they need a retraction or an upgrade. But a node that once had a corrupt cache could withdraw any pool forever; now only a process that computed a wrong model of it. |
| Pinned seeds for the stall timeout | Void after any change of the workload, and nothing shows it. A unit test replaces them. |
| 100 seeds for each defect | No looser check, but it hid that `rebind-deletion` first showed in seed 61. The workload now delays deletions past restores, and those defects get 20 seeds. The slots' defects get 100. |

## Three failures that were errors of the checks

Each was diagnosed, and passes, with the product code of `e6447fa`.

| Case | Cause | Change |
|---|---|---|
| Seed 8810958, `ChannelResolves` | One batch of records deleted and restored a pool. The check ran at an earlier effect of that event, and compared the final state with what the node had served before the deletion | It runs after the event's last effect, on the same state |
| Seed 8811520, `AtomicRollback` | A node rebuilt the set that it had just published. The oracle had accepted that set because a retraction was waiting, and judged it again without that reason | A job for the published set skips this one check, since it changes no slot |
| Scenario `wrong-key`, seed 4173 | The load sent writes to the node with the other key, whose 401 is right | Accepted only from that node while it has that key, and the scenario now requires it |

## Encoded payloads

A simulated file has the stored blob of its chunks beside the payload that it decodes to, so the oracle still asks about payloads. A copy
counts only with its base, and for a publication only once it was decoded. It gave these failures:

| Seeds | Observation | Cause | Change |
|---|---|---|---|
| 254, 1191 | An idle node sent 11 KB/s; a restarted node never became ready | A payload was damaged on every node, in two forms. Every 5 s a node returned to its own damaged copy, deleted its chunks of the other form, and then fetched them again. That counted as progress, so the payload never became unavailable | The product keeps those chunks, since a return needs no space. A test of 12 seeds failed in 2 before |
| 100, 254 | `NoLeak`: two files of one payload | Damaged copies in different forms are kept on purpose | Allowed only for different forms of a payload without any intact copy. `BoundedIdleTraffic` then showed the bug above |
| 1455 | `SafeEviction`: a node evicted below its size limit | A larger form had just replaced a retained file, and the oracle counted the smaller one | It counts the larger |
| 21 and 191, with lost blobs and partitions only | A write had no answer 60 s after the faults | The pool's base was lost. Each periodic scan of a payload that waited for it counted as a decoding, for which a write waits up to 10 minutes | In the product, a file that lacks its base is not decoding |
| 200, with those faults | The same | A replica changed between two damaged forms of the base, with 33 and 40 intact chunks. Each rise counted as progress | In the product, after a second fall only a new maximum is progress |
| 713 | `PendingCount`: a file was held without a decoding | After a failed fsync, a node fetched the same stored bytes again, which it had decoded | The oracle remembers decodings by stored hash |

## Seen and left

- A search dials no new peer while any neighbor has announced part of the blob, even an empty part. In seed 9831, a node therefore never
  finds the only holder of a replaced payload, in a pool that requires an upgrade.
- Every write leases its pool's base, so a pool whose base is lost refuses even a retraction until `pool create` is repeated.
- A push gives its weight to the other slots that select the same bytes, whose heads its client has not named.
- After a start, a clock that is days ahead ends a deleted pool's retention on that node. The oracle allowed that, until [ages stopped using wall clocks](retention.md#ages).
- Under a non-transitive partition, members are marked down and refute that without end. One run of 45 nodes sent about
  90 directory messages per node and second until the heal. This was before the changes in [membership.md](membership.md),
  and was not measured again.
- 4,112 of 1,167,191 refusals took longer than 5 s. The oracle allows that only when the quorum was lost during the
  write, or when 3 nodes were reachable.

## Results of long runs

On a 32-core AMD EPYC. No run had a violation. Convergence is in simulated time, in steps of 0.5 s, without the seeds whose
merges take 40 s. The longest times include the wait for a lost payload.

| `mergemesh-sim run` | Commit | Acknowledged writes | Evictions | Convergence p50 / p99 / max | Time |
|---|---|---|---|---|---|
| `--seeds 2000 --threads 8` | `4c70dbc` | 250,712 | 176,663 | 1 / 28 / 49 s | 131 s, dev profile |
| `--scale 1000 --seeds 2` | `46900f8` | 222 | | 2 / 2 / 2 s | 152 s of CPU |

Of 98,756 refusals, 242 came more than 5 s after the request, within [the limits of promise 6](../docs/internals/promises.md). 1,000
nodes joined through one seed in at most 3 s.

On `46900f8`, each fuzz target ran for 300 s on one core without a finding: 22,921,526 executions of `decode`, 1,939,419 of `ingest`
and 106,038 of `messages`, each of which is a run of up to 200 messages. On `541d413`, `encodings` ran 776,467 executions in 300 s on
3 cores without a finding, with allocations limited to 64 MB.
