# Retention: typed holds, ages and the eviction order

## The problem

About 15 reasons kept a blob alive, spread over four predicates, and independent checks of e6447fa found five losses:

| Loss | Cause |
|---|---|
| A day after a promotion, `rollback chat production` gave `version_gone` | A pin only ordered evictions. Its payloads still expired |
| One slow clock made every node evict a deleted pool at its next restart | After a start, the age came from the removal's timestamp |
| A refused push evicted every retained payload | An upload of unknown size evicted for each chunk |
| Slow downloads evicted them too | Only a merge could take a replaced model from its readers |
| On a full XFS disk a node never served a retraction | The spare model shared blocks with the served one |

## Holds

`Hold` in `crates/protocol/src/blobs/hold.rs` has one variant for each reason, in ascending strength, and `find_hold` returns a
blob's strongest. No hold means deletion, the weakest yields to the size limit, and the four weakest yield to a write.

Holds are derived on each check. Registering and releasing them would make the check cheaper, but a missed release leaks a file
and a missed registration loses one, and a restart would have to rebuild them all from the same sources anyway.

One rule became weaker. A slot whose winner was missing kept all its predecessors, so a node whose disk was full of one slot's
history could never fetch the winner. Offers used to hide that, since they evicted before the record arrived; an upload of
unknown size no longer does. Now only the newest held predecessor is safe from a write. The others still don't expire, and a write
takes them only after every other unpinned payload.

## The payloads of pinned versions

A record names only the manifest, so the state machine asks the driver to read it.

| Option | Result |
|---|---|
| The driver polls manifests and sends the union, as before | It lags by a second, and by 10 minutes after an unpin. At a start, expired payloads would go before the first poll |
| Contribution ids in the record | 50,000 ids are 1.6 MB, and a record has 64 KiB |
| A list of ids for each manifest | 1,000 pins of 50,000 contributions take 1.6 GB |
| **One index of ids for each pool, and a bitmap for each manifest** | The ids are stored once |

Until a manifest is read, any replaced payload of its pool may be in it. So none expires, and while the read itself runs, none is
evicted. A manifest that is lost on every node therefore stops expiry in its pool until an unpin, on the nodes whose history lacks the version; it raises an alarm anyway.

## Ages

| Option | Result |
|---|---|
| The removal's timestamp | Another node's clock evicts |
| The node's wall clock at the time of storing | Its own clock jump evicts, and the oracle still needs an excuse |
| Restart the period at each start | Nothing expires on a node that restarts daily |
| A time in each frame of the record log | A new log format, and a rewrite of the log must preserve it |
| **Running time, saved in the file `retention`** | No wall clock. Every failure, such as a lost file or downtime, only prolongs a period |

A saved age carries the sum of its removals' timestamps as an identity. Without it, an age from before an activation and a second
replacement would end the new period early after a crash.

## Space

`Space` adds up what it may delete before it deletes anything, and then proceeds by kind, retrying the allocation after each.
The reserve's refill evicts nothing while a merge or a download has a model file. The first version compared the shortfall with
those files' size, and ended a download over the 0.4% that the reserve adds for overhead.

The client learns an encoded size only by encoding, so it sends the first attempt without one. Sending it always would cost every
push a pass. The first version read the size from the body, where the authentication layer hides it; no repeated push evicted,
which only the last step of `full-disk-refusals` showed.

## XFS

Running the full-disk scenarios with `--xfs` found two more faults beside the spare model.

| Fault | Fix | Rejected |
|---|---|---|
| Overwriting a spare that shares blocks needs free space | Reuse it only while a whole model fits beside the reserve. That also covers file systems that always copy on write | No reflinks: every unchanged chunk would be written again |
| `fallocate` needs free space for its whole range, even where the file has blocks. The reserve could not grow with 17 MiB free | Allocate only the new range, at a start only if the file is sparse, and only the missing chunks of an upload | |
| With no block left, `statvfs` can report a negative free count, which was read as 2^64 bytes. The reserve's arithmetic overflowed | Treat it as zero | |

## Changed checks

| Check | Change |
|---|---|
| `SafeEviction` | Stricter: no excuse for wrong clocks or rounding (without it, e6447fa fails 8 of 100 seeds of clock jumps and restarts), and a pinned payload may go only for space. Looser in one case: for space, a predecessor may go if the node holds a later one of each of its slots |
| `NoLeak` | Pinned payloads may stay, and every node must end with those of each channel's current version |
| `full-disk-models` | A stalled download used to outlast two retractions, because the second overwrote the served model. Now the served model stays, so the download outlasts one. The newer download's bytes are compared too. With reflinks the older one may finish |
| The full-disk scenarios | They wait a second before they limit a disk, since a file that the kernel had yet to release added 16 MiB |
| `retraction-is-final` | A promoted digest stops counting as pinned after three uncontested moves that the node must know of, once it has served one of them |
